package io.stageflow.mail.directory;

import com.unboundid.ldap.sdk.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * Tells from an entry's attributes whether its password may have changed. A bind would tell too, but it uses up failed
 * attempts and grace logins of a password policy, and can modify the entry.
 */
final class LdapCredentials {
    /**
     * Each new password, and nothing else, changes these: OpenLDAP's ppolicy, Active Directory and 389 Directory
     * Server. Kerberos's krbLastPwdChange can belong to another password than the one that a bind checks.
     */
    private static final List<String> PASSWORD_ATTRIBUTES = List.of("pwdChangedTime", "pwdLastSet", "pwdUpdateTime");

    private static final List<String> LOCK_ATTRIBUTES = List.of(
            "pwdAccountLockedTime",
            "pwdStartTime",
            "pwdEndTime",
            "userAccountControl",
            "lockoutTime",
            "accountExpires",
            "nsAccountLock",
            "accountUnlockTime",
            "krbPrincipalExpiration");
    /** A server changes at least one of these with each modification of an entry. */
    private static final List<String> ENTRY_VERSION_ATTRIBUTES = List.of("modifyTimestamp", "entryCSN", "uSNChanged");

    static final List<String> ATTRIBUTES = Stream.of(PASSWORD_ATTRIBUTES, LOCK_ATTRIBUTES, ENTRY_VERSION_ATTRIBUTES)
            .flatMap(List::stream)
            .toList();

    private LdapCredentials() {}

    /** See {@link UserStore.User#getPasswordVersion}. */
    static long computePasswordVersion(Entry entry, String entryId) {
        return hashAttributes(entry, entryId, PASSWORD_ATTRIBUTES);
    }

    /** See {@link UserStore.User#getCredentialVersion}. */
    static long computeCredentialVersion(Entry entry, String entryId) {
        long passwordVersion = computePasswordVersion(entry, entryId);
        return passwordVersion == 0
                ? hashAttributes(entry, entryId, ENTRY_VERSION_ATTRIBUTES)
                : passwordVersion + hashAttributes(entry, entryId, LOCK_ATTRIBUTES);
    }

    /** The marks of OpenLDAP, 389 Directory Server and Active Directory. A lock after failed binds is none. */
    static boolean isDisabled(Entry entry) {
        Long accountControl = entry.getAttributeValueAsLong("userAccountControl");
        return entry.hasAttributeValue("pwdAccountLockedTime", "000001010000Z")
                || entry.hasAttributeValue("nsAccountLock", "true")
                || (accountControl != null && (accountControl & 2) != 0);
    }

    private static long hashAttributes(Entry entry, String entryId, List<String> attributes) {
        List<String> values = attributes.stream()
                .flatMap(attribute ->
                        LdapEntries.listValues(entry, attribute).stream().map(value -> attribute + "=" + value))
                .toList();
        return values.isEmpty() ? 0 : MurmurHash2.hash64(entryId + values);
    }
}
