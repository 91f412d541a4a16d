/**
 * The cluster map, the ways in which a node obtains it, and the failure detector. {@code docs/membership.md} describes
 * their behaviour.
 *
 * <p>Invariants. A process never returns to a lower epoch. A restarted node may, because its disk may be old or empty.
 * A node that is lost stays lost.
 *
 * <p>Formats. {@code identity} and {@code membership/map} hold a CRC32C, then a {@code NodeIdentity} or a
 * {@code MapFileContent} of {@code membership.proto}. They hold only committed maps, and are replaced atomically.
 */
package io.stageflow.cluster.membership;
