/** The authority, certificates and token that protect the transport and the admin API. */
package io.stageflow.server.tls;
