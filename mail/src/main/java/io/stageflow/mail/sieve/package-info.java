/**
 * The Sieve language (RFC 5228) with the extensions of {@code Extensions}. A script is a function from a message to
 * {@code Actions}, and has no other effect.
 *
 * <p>{@code ScriptParser} knows only the grammar. {@code CommandCompiler} and {@code TestCompiler} check the arguments,
 * and turn the syntax tree into closures over an {@code Execution}. The time limit counts steps, so a result does not
 * depend on the speed of a node.
 */
package io.stageflow.mail.sieve;
