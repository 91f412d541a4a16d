/** The node process for any application: the production environment, bootstrap and the routes of the admin API. */
package io.stageflow.server.node;
