/** The side of a node in listing, backing up, restoring, erasing and expiring stored mail. */
package io.stageflow.mail.lifecycle;
