/**
 * Decides whose mail a node refuses under overload. A sender is an IPv4 address or an IPv6 /64.
 *
 * <p>Invariants: reputation and fair shares only lower a load threshold, so they refuse nobody while the node has
 * capacity. Every table has a fixed maximum size. Reputation is advisory and is not stored. An operator's rules
 * converge on all nodes, because each node gossips all of them and the highest version wins. Formats:
 * {@code sender.proto}.
 */
package io.stageflow.mail.sender;
