package io.stageflow.server.admin;

import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/** The static files of the dashboard, which reads its data from {@code GET /cluster}. */
public final class Dashboard {
    private Dashboard() {}

    public static void addRoutes(AdminServer server) {
        addFile(server, "/", "index.html", "text/html");
        addFile(server, "/dashboard.css", "dashboard.css", "text/css");
        for (String name : List.of("dashboard", "dom", "graph", "history", "lookup", "model", "summary")) {
            addFile(server, "/" + name + ".js", name + ".js", "text/javascript");
        }
    }

    private static void addFile(AdminServer server, String path, String fileName, String mediaType) {
        server.addPublicRoute(path, _ -> {
            try (InputStream stream = Dashboard.class.getResourceAsStream("/dashboard/" + fileName)) {
                return new AdminServer.Response(
                        200,
                        mediaType + "; charset=utf-8",
                        Objects.requireNonNull(stream).readAllBytes());
            }
        });
    }
}
