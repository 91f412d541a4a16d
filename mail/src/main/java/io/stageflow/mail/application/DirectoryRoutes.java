package io.stageflow.mail.application;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.mail.directory.MailboxAssignments;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.UserError;
import java.util.List;
import java.util.function.Consumer;

/** The {@code /directory} routes of the admin API. */
public record DirectoryRoutes(MailboxAssignments assignments) {
    /** The response of every route: the mailboxes of the address after the change. */
    public record Listing(List<MailboxAssignments.Mailbox> mailboxes) {}

    void addRoutes(AdminServer server) {
        server.addRoute("GET", "/directory/show", request -> applyChange(request, _ -> {}));
        server.addRoute("POST", "/directory/detach", request -> applyChange(request, assignments::detachMailbox));
        server.addRoute(
                "POST",
                "/directory/attach",
                request -> applyChange(
                        request,
                        address -> assignments.attachMailbox(address, AdminServer.getParameter(request, "mailbox"))));
    }

    private AdminServer.Response applyChange(HttpExchange request, Consumer<String> change) {
        String address = AdminServer.getParameter(request, "address");
        try {
            change.accept(address);
            return AdminServer.Response.createJson(200, new Listing(assignments.listMailboxes(address)));
        } catch (IllegalArgumentException failure) {
            throw new UserError(String.valueOf(failure.getMessage()), failure);
        }
    }
}
