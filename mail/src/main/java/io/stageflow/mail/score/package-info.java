/**
 * The score stage: a linear classifier over hashed words and rules, and a signature scan, in one pass over a message.
 *
 * <p>A verdict depends only on the message, the model and the signatures, so it is the same on every node. The model
 * format is in {@code spam_model.proto}; its version also identifies the feature extraction.
 */
package io.stageflow.mail.score;
