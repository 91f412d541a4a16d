package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.SpecialUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The special-use attributes of RFC 6154. Each belongs to the folder that an import has assigned, through its renames.
 * Without such a folder, it belongs to the top-level one of its own name.
 */
public final class SpecialUses {
    /** The folder Junk always has this one, because spam is delivered there. */
    public static final String JUNK = "\\Junk";

    public static final List<String> ASSIGNABLE = List.of("\\Sent", "\\Drafts", "\\Trash", "\\Archive");

    private SpecialUses() {}

    public static boolean isDefaultFolder(String attribute, String folderName) {
        return attribute.substring(1).equalsIgnoreCase(folderName);
    }

    /** Returns the names of the existing assigned folders, by attribute. */
    public static Map<String, String> listAssignedNames(FolderCatalog catalog) {
        Map<String, String> names = new LinkedHashMap<>();
        for (SpecialUse use : catalog.getSpecialUsesList()) {
            catalog.getFoldersList().stream()
                    .filter(folder -> folder.getFolderId() == use.getFolderId())
                    .forEach(folder -> names.put(use.getAttribute(), folder.getName()));
        }
        return names;
    }

    /** Returns the attributes, separated by spaces, by folder name. */
    public static Map<String, String> listAttributes(FolderCatalog catalog) {
        Map<String, String> assignedNames = listAssignedNames(catalog);
        Map<String, String> attributes = new HashMap<>();
        for (FolderEntry folder : Folders.listFolders(catalog)) {
            String name = folder.getName();
            List<String> matches = new ArrayList<>();
            if (isDefaultFolder(JUNK, name)) {
                matches.add(JUNK);
            }
            for (String attribute : ASSIGNABLE) {
                String assignedName = assignedNames.get(attribute);
                if (assignedName == null ? isDefaultFolder(attribute, name) : assignedName.equals(name)) {
                    matches.add(attribute);
                }
            }
            if (!matches.isEmpty()) {
                attributes.put(name, String.join(" ", matches));
            }
        }
        return attributes;
    }

    /** Replaces the earlier assignment of the attribute of {@code use}. */
    public static FolderCatalog assignFolder(FolderCatalog catalog, SpecialUse use) {
        return catalog.toBuilder()
                .clearSpecialUses()
                .addAllSpecialUses(catalog.getSpecialUsesList().stream()
                        .filter(other -> !other.getAttribute().equals(use.getAttribute()))
                        .toList())
                .addSpecialUses(use)
                .build();
    }
}
