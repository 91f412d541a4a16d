/** An HTTP front end for applications. It acknowledges a request only when the request is on two disks. */
package io.stageflow.server.http;
