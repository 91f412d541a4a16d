package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells users from entries that stand for other recipients. */
final class LdapEntries {
    static final List<String> MEMBER_ATTRIBUTES = List.of("member", "uniqueMember", "memberUid", "memberURL");
    /** These name members in ways that a lookup cannot expand. */
    static final List<String> UNSUPPORTED_MEMBER_ATTRIBUTES =
            List.of("rfc822MailMember", "mgrpRFC822MailMember", "msExchDynamicDLFilter");

    static final List<String> GROUP_ATTRIBUTES = Stream.of(
                    List.of("objectClass"), MEMBER_ATTRIBUTES, UNSUPPORTED_MEMBER_ATTRIBUTES)
            .flatMap(List::stream)
            .toList();

    private static final List<String> GROUP_CLASSES =
            List.of("group", "groupOfNames", "groupOfUniqueNames", "groupOfURLs", "posixGroup");

    /** Finds a nested group, which need not have an address. */
    static final Filter GROUP_FILTER = Filter.createANDFilter(
            Filter.createORFilter(Stream.concat(
                            GROUP_CLASSES.stream().map(name -> Filter.createEqualityFilter("objectClass", name)),
                            GROUP_ATTRIBUTES.stream().skip(1).map(Filter::createPresenceFilter))
                    .toList()),
            Filter.createNOTFilter(Filter.createEqualityFilter("objectClass", "person")));

    private static final Pattern USER_CLASS = Pattern.compile("(?i).*(person|account|user)");
    private static final Pattern OTHER_GROUP_CLASS = Pattern.compile("(?i)groupOf.*|.*(group|list|mailAlias)");

    private LdapEntries() {}

    static boolean isUser(Entry entry) {
        return !isGroup(entry) && !entry.hasObjectClass("contact");
    }

    /** The class alone can decide, because the server may hide the members from {@code bind_dn}. */
    static boolean isGroup(Entry entry) {
        if (GROUP_CLASSES.stream().anyMatch(entry::hasObjectClass)) {
            return !entry.hasObjectClass("posixAccount");
        }
        List<String> classes = listValues(entry, "objectClass");
        return classes.stream().noneMatch(USER_CLASS.asMatchPredicate())
                && (classes.stream().anyMatch(OTHER_GROUP_CLASS.asMatchPredicate())
                        || entry.getAttributes().stream().anyMatch(LdapEntries::isMemberAttribute));
    }

    static List<String> listValues(Entry entry, String attribute) {
        String[] values = entry.getAttributeValues(attribute);
        return values == null ? List.of() : List.of(values);
    }

    private static boolean isMemberAttribute(Attribute attribute) {
        return GROUP_ATTRIBUTES.stream().skip(1).anyMatch(attribute.getBaseName()::equalsIgnoreCase);
    }
}
