/**
 * The cluster map and the failure detector. {@code docs/membership.md} describes their behaviour.
 *
 * <p>Invariants. The map group commits at most one map per epoch, and a process never returns to a lower epoch. A
 * restarted node may, because its disk may be old or empty. The members of a copyset are in different failure domains.
 * A node that is lost stays lost.
 *
 * <p>Formats. {@code identity} and {@code membership/map} hold a CRC32C, then a {@code NodeIdentity} or a
 * {@code MapFileContent} of {@code membership.proto}. They hold only committed maps, and are replaced atomically.
 */
package io.stageflow.cluster.membership;
