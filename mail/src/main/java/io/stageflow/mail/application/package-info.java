/** The mail application: its settings, front ends and admin routes. */
package io.stageflow.mail.application;
