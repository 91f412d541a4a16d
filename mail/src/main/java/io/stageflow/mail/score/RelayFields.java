package io.stageflow.mail.score;

import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.proto.Relay;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reads the verdicts of a trusted relay from a message's top-level header fields.
 *
 * <p>A spam verdict counts anywhere, because forging it gains nothing. An authentication result counts only above the
 * relay's Received field, where the original sender cannot write, or with the id that the relay removes from new mail.
 */
final class RelayFields {
    private static final Pattern SPAM_VALUE = Pattern.compile("(?is)(yes|true)\\b.*");
    /** This server's own, and the relay's. */
    private static final int TRUSTED_RECEIVED_COUNT = 2;

    private final Pattern trustedResult;
    private final Set<Verdicts.Field> seenFields = EnumSet.noneOf(Verdicts.Field.class);
    private final Set<Verdicts.Field> trustedFields = EnumSet.noneOf(Verdicts.Field.class);
    private int receivedCount;
    private boolean isSpam;

    RelayFields(Relay relay) {
        trustedResult = Pattern.compile(
                relay.getAuthservId().isEmpty() ? "(?!)" : "(?is)" + Pattern.quote(relay.getAuthservId()) + "[;\\s].*");
    }

    void readField(HeaderField field) {
        switch (field.getName()) {
            case "x-spam", "x-spam-flag", "x-spam-status" ->
                isSpam |= SPAM_VALUE.matcher(field.decodeValue()).matches();
            case "received" -> {
                if (++receivedCount == TRUSTED_RECEIVED_COUNT) {
                    trustedFields.addAll(seenFields);
                }
            }
            case "received-spf" -> seenFields.add(Verdicts.Field.RECEIVED_SPF);
            case "authentication-results" -> {
                // The relay need not recognize its id in an encoded word.
                if (seenFields.add(Verdicts.Field.AUTHENTICATION_RESULTS)
                        && field.isPlainAscii()
                        && trustedResult.matcher(field.decodeValue()).matches()) {
                    trustedFields.add(Verdicts.Field.AUTHENTICATION_RESULTS);
                }
            }
            default -> {}
        }
    }

    /** Call it after the other verdicts. A trusted field stays the first of its name. */
    void applyVerdicts(Verdicts verdicts) {
        trustedFields.forEach(verdicts::removeField);
        if (isSpam) {
            verdicts.markRelaySpam();
        }
    }
}
