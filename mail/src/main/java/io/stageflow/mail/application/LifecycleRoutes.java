package io.stageflow.mail.application;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.lifecycle.AccountLookup;
import io.stageflow.mail.lifecycle.MailboxEraser;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.lifecycle.RestoreTarget;
import io.stageflow.mail.proto.BodyRanges;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessagePageRequest;
import io.stageflow.mail.proto.RegisterImages;
import io.stageflow.mail.proto.ScriptImage;
import io.stageflow.mail.proto.SubscriptionImage;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.util.function.Function;

/**
 * The admin routes of {@code stageflow backup}, {@code restore} and {@code mailbox list}, {@code usage} and
 * {@code delete}.
 */
record LifecycleRoutes(AdminServer server, MailboxInventory inventory, RestoreTarget target) {
    private static final byte[] NO_RESPONSE = {};

    void addRoutes(NodeOperations operations) {
        server.addBinaryRoute(
                "/mailboxes/page",
                request -> inventory.readPage(KeyCursor.parseFrom(request)).toByteArray());
        server.addBinaryRoute(
                "/mailboxes/summary",
                request -> inventory
                        .summarizeMailbox(MailboxImage.parseFrom(request).getMailbox())
                        .toByteArray());
        server.addBinaryRoute(
                "/mailboxes/messages",
                request -> inventory
                        .listMessages(MessagePageRequest.parseFrom(request))
                        .toByteArray());
        server.addBinaryRoute(
                "/mailboxes/bodies",
                request -> inventory.readBodies(BodyRanges.parseFrom(request)).toByteArray());
        addJsonRoute(
                "/mailboxes/resolve",
                address -> target.directory().findMailbox(address).join().orElse(""));
        AccountLookup accounts = new AccountLookup(inventory.registry(), inventory.directory());
        addJsonRoute("/mailboxes/recorded", accounts::findRecordedMailbox);
        addJsonRoute("/mailboxes/former", accounts::findFormerMailbox);
        addJsonRoute("/mailboxes/identity", accounts::identifyUser);
        addJsonRoute(
                "/mailboxes/account",
                accountId -> inventory.directory().containsAccount(accountId).join());
        addJsonRoute(
                "/mailboxes/id-owner",
                mailbox -> inventory.directory().findIdOwner(mailbox).join().orElse(""));
        addJsonRoute("/mailboxes/erase", new MailboxEraser(inventory)::eraseNextPart);
        addJsonRoute("/restore/start", target::startRestore);
        addJsonRoute("/restore/id", target::assignRestoreId);
        addJsonRoute("/restore/user", target::checkUser);
        addJsonRoute("/restore/owner", target::bindMailbox);
        server.addBinaryRoute("/restore/unbind", request -> {
            target.unbindEntries(RegisterImages.parseFrom(request));
            return NO_RESPONSE;
        });
        addJsonRoute("/restore/registry-end", snapshotId -> {
            target.completeRegistry(snapshotId);
            return true;
        });
        server.addBinaryRoute(
                "/restore/registers",
                request -> target.restoreRegisters(RegisterImages.parseFrom(request))
                        .toByteArray());
        server.addBinaryRoute("/restore/subscriptions", request -> {
            target.restoreSubscriptions(SubscriptionImage.parseFrom(request));
            return NO_RESPONSE;
        });
        server.addBinaryRoute("/restore/scripts", request -> {
            target.restoreScripts(ScriptImage.parseFrom(request));
            return NO_RESPONSE;
        });
        server.addBinaryRoute("/restore/batch", request -> {
            operations.requireSlots();
            try {
                return target.restoreBatch(request).toByteArray();
            } catch (IOException failure) {
                throw new UnavailableException(UserError.describeFailure(failure));
            }
        });
    }

    private void addJsonRoute(String path, Function<String, Object> handler) {
        server.addRoute(
                "POST",
                path,
                exchange -> AdminServer.Response.createJson(
                        200, handler.apply(AdminServer.getParameter(exchange, "name"))));
    }
}
