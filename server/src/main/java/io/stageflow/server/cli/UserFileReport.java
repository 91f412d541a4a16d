package io.stageflow.server.cli;

import io.stageflow.mail.application.UserFileRoutes;
import io.stageflow.mail.directory.UserFileStatus;
import io.stageflow.mail.registry.UnknownAccountException;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Formats the nodes' user file status, with one line for the nodes that agree. */
final class UserFileReport {
    private static final int MAX_SUMMARY_LINE_COUNT = 10;

    private final Map<String, List<Integer>> nodeIdsByVersion = new LinkedHashMap<>();
    private final Map<String, List<Integer>> nodeIdsByProblem = new LinkedHashMap<>();

    UserFileReport(UserFileRoutes.Status status) {
        status.nodes().forEach(this::addNode);
    }

    /** Returns the first problems, for a command that also works without the admin token. */
    static List<String> summarizeProblems(AdminOptions admin) throws IOException, InterruptedException {
        String reference = "The user file needs a decision; `directory status` lists all.";
        try {
            return Stream.concat(
                            new UserFileReport(fetchStatus(admin))
                                    .listProblems().stream().limit(MAX_SUMMARY_LINE_COUNT),
                            Stream.of(reference))
                    .toList();
        } catch (UserError _) {
            return List.of(reference);
        }
    }

    static UserFileRoutes.Status fetchStatus(AdminOptions admin) throws IOException, InterruptedException {
        return admin.sendRequest("GET", "/directory/status", Map.of(), UserFileRoutes.Status.class);
    }

    List<String> listVersions() {
        return formatLines(nodeIdsByVersion);
    }

    /** Returns what needs the operator, with the commands that decide. */
    List<String> listProblems() {
        return formatLines(nodeIdsByProblem);
    }

    private void addNode(NodeOperations.Result<UserFileStatus> node) {
        UserFileStatus status = node.value();
        String version = status == null
                ? String.valueOf(node.error())
                : status.version() == null
                        ? "no user file in use"
                        : "version %s with %d entries".formatted(status.version(), status.entryCount());
        nodeIdsByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(node.nodeId());
        if (status == null) {
            return;
        }
        List<String> problems = new ArrayList<>();
        if (status.hold() != null) {
            problems.add("the user file is held: " + status.hold().describeDecision());
        }
        if (status.error() != null) {
            problems.add("the user file is not fully in use: " + status.error());
        }
        status.waitingUsers()
                .forEach(user -> problems.add(
                        UnknownAccountException.describeDecision(user.address(), user.candidateMailbox())));
        if (status.waitingUserCount() > status.waitingUsers().size()) {
            problems.add("%d more users wait"
                    .formatted(status.waitingUserCount() - status.waitingUsers().size()));
        }
        problems.forEach(problem -> nodeIdsByProblem
                .computeIfAbsent(problem, _ -> new ArrayList<>())
                .add(node.nodeId()));
    }

    private static List<String> formatLines(Map<String, List<Integer>> nodeIdsByText) {
        return nodeIdsByText.entrySet().stream()
                .map(entry -> "nodes %s: %s".formatted(entry.getValue(), entry.getKey()))
                .toList();
    }
}
