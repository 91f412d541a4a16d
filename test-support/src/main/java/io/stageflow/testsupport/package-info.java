/** JUnit extensions that the tests of several modules share. */
package io.stageflow.testsupport;
