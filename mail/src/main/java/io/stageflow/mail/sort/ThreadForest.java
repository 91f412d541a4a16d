package io.stageflow.mail.sort;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Threads whose siblings are in the order of their dates. Only a root can be a dummy. */
public final class ThreadForest {
    /** Takes the pieces of a response. */
    public interface TextOutput {
        void writeText(String text) throws IOException;
    }

    static final int NONE = -1;

    private final int rowCount;

    /** The last node is the parent of all roots. */
    private final int[] parents;

    private final int[] firstChildren;
    private final int[] nextSiblings;

    /** The nodes of {@code parentsByNode} that {@code rowsByDate} lacks are dummies. */
    ThreadForest(IntList parentsByNode, int[] rowsByDate) {
        rowCount = rowsByDate.length;
        int top = parentsByNode.size();
        parents = new int[top + 1];
        Arrays.setAll(
                parents, node -> node == top || parentsByNode.getInt(node) == NONE ? top : parentsByNode.getInt(node));
        firstChildren = new int[top + 1];
        Arrays.fill(firstChildren, NONE);
        nextSiblings = firstChildren.clone();
        int[] lastChildren = firstChildren.clone();
        for (int row : rowsByDate) {
            int parent = parents[row];
            if (parent >= rowCount && parent != top && firstChildren[parent] == NONE) {
                appendChild(parent, lastChildren);
            }
            appendChild(row, lastChildren);
        }
    }

    /** Writes the lists of a THREAD response, with the number that {@code getNumber} gives each row. */
    public void writeThreads(TextOutput output, IntToLongFunction getNumber) throws IOException {
        int top = parents.length - 1;
        for (int node = firstChildren[top]; node != NONE; ) {
            output.writeText(startsList(node) ? "(" : "");
            if (node < rowCount) {
                output.writeText(getNumber.applyAsLong(node) + (firstChildren[node] == NONE ? "" : " "));
            }
            node = firstChildren[node] != NONE ? firstChildren[node] : closeLists(node, output);
        }
    }

    /** Ends the lists that end with {@code leaf}, and returns the next node. */
    private int closeLists(int leaf, TextOutput output) throws IOException {
        for (int node = leaf; node != parents.length - 1; node = parents[node]) {
            output.writeText(startsList(node) ? ")" : "");
            if (nextSiblings[node] != NONE) {
                return nextSiblings[node];
            }
        }
        return NONE;
    }

    /** The only child of a message continues the list of its parent. */
    private boolean startsList(int node) {
        return parents[node] >= rowCount || nextSiblings[firstChildren[parents[node]]] != NONE;
    }

    private void appendChild(int node, int[] lastChildren) {
        int parent = parents[node];
        if (lastChildren[parent] == NONE) {
            firstChildren[parent] = node;
        } else {
            nextSiblings[lastChildren[parent]] = node;
        }
        lastChildren[parent] = node;
    }
}
