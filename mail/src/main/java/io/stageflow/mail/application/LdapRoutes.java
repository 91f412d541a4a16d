package io.stageflow.mail.application;

import io.stageflow.mail.directory.LdapUserStore;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.Settings;

/** The {@code /directory} routes of the admin API that only LDAP has. */
record LdapRoutes(LdapUserStore store) {
    void addRoutes(AdminServer server) {
        server.addRoute("POST", "/directory/accept-servers", _ -> {
            store.acceptServers();
            return AdminServer.Response.createJson(200, true);
        });
        server.addRoute("POST", "/directory/accept-ids", request -> {
            store.acceptNewIds(AdminServer.getParameter(request, "same_users", Settings::parseBoolean));
            return AdminServer.Response.createJson(200, true);
        });
    }
}
