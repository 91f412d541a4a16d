/** Configuration files, owner-only files and the errors that a user can correct. */
package io.stageflow.server.config;
