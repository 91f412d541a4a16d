/** The orders of SORT and THREAD=REFERENCES (RFC 5256), as pure functions of the messages' keys. */
@NullMarked
package io.stageflow.mail.sort;

import org.jspecify.annotations.NullMarked;
