/**
 * Gives each sender a priority, by which an overloaded node refuses mail. A sender is an IPv4 address or an IPv6 /64.
 *
 * <p>Invariants: only a blocked sender is refused by a node that has capacity. Every table has a fixed maximum size.
 * Reputation is advisory, so losing it changes only the order of refusals. An operator's rules converge on all nodes,
 * because each node gossips all of them and the highest version wins. Formats: {@code sender.proto}.
 */
package io.stageflow.mail.sender;
