package io.stageflow.mail.score;

import com.google.protobuf.ByteString;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.Relay;
import io.stageflow.mail.proto.ScannerFindings;
import io.stageflow.mail.proto.SmtpAction;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The findings of all scanners for one message, which select its folder and its prepended header fields.
 *
 * <p>For each kind of verdict field in the sender's header, one of that kind is prepended. A reader that takes the
 * first field of a name thus never takes the sender's.
 */
public final class Verdicts {
    /** The verdict fields other than X-Spam-Status, which is always written. */
    public enum Field {
        SPAM_FLAG("X-Spam-Flag"),
        VIRUS_STATUS("X-Virus-Status"),
        RSPAMD_STATUS("X-Rspamd-Status"),
        RSPAMD_RESULT("X-Rspamd-Result"),
        AUTHENTICATION_RESULTS("Authentication-Results"),
        RECEIVED_SPF("Received-SPF");

        private final String headerName;

        Field(String headerName) {
            this.headerName = headerName;
        }

        public boolean hasName(String name) {
            return headerName.equalsIgnoreCase(name);
        }
    }

    private static final Field[] FIELDS = Field.values();

    private final String hostname;
    /** An empty value stands for a field of the sender that no scanner has written. */
    private final Map<Field, String> fieldValues = new EnumMap<>(Field.class);

    private double score = Double.NaN;
    private boolean isSpam;
    private boolean isUnsafe;
    private boolean isRelaySpam;
    private @Nullable RelayFields relayFields;
    private SmtpAction smtpAction = SmtpAction.ACCEPT;
    private @Nullable Signature signature;
    private List<Long> attachmentOffsets = List.of();

    Verdicts(String hostname) {
        this.hostname = hostname;
    }

    /** Returns the verdicts of a message that could not be read, and may therefore have a virus and any field. */
    static Verdicts createUnknown(String hostname) {
        Verdicts verdicts = new Verdicts(hostname);
        verdicts.markUnsafe();
        for (Field field : FIELDS) {
            verdicts.setField(field, "");
        }
        return verdicts;
    }

    /** Returns empty verdicts for the external scanners, whose findings {@link #toFindings} then returns. */
    public static Verdicts createForScanners() {
        return new Verdicts("");
    }

    public void setSmtpAction(SmtpAction smtpAction) {
        this.smtpAction = smtpAction;
    }

    public static String formatStatus(boolean isSpam, double score) {
        // Rounded down, so that a header shows the threshold only for spam.
        return (isSpam ? "Yes" : "No") + ", score=" + Math.floor(score * 10) / 10;
    }

    /** Replaces the verdict of an earlier spam filter. */
    public void setSpamVerdict(boolean isSpam, double score) {
        this.isSpam = isSpam;
        this.score = score;
    }

    /** Selects Junk, whatever the spam verdict is. */
    public void markUnsafe() {
        isUnsafe = true;
    }

    /** {@code value} has no line break other than folding. */
    public void setField(Field field, String value) {
        fieldValues.put(field, value);
    }

    public ScannerFindings toFindings() {
        ScannerFindings.Builder findings = ScannerFindings.newBuilder()
                .setIsUnsafe(isUnsafe)
                .setIsSpam(isSpam)
                .setSmtpAction(smtpAction);
        fieldValues.forEach((field, value) -> {
            if (field == Field.RSPAMD_RESULT) {
                findings.setRspamdResult(value);
            } else {
                findings.putFieldValues(field.name(), value);
            }
        });
        return (Double.isNaN(score) ? findings : findings.setScore(score)).build();
    }

    public void applyFindings(ScannerFindings findings) {
        isUnsafe |= findings.getIsUnsafe();
        if (findings.hasScore()) {
            setSpamVerdict(findings.getIsSpam(), findings.getScore());
        }
        findings.getFieldValuesMap().forEach((name, value) -> setField(Field.valueOf(name), value));
        if (!findings.getRspamdResult().isEmpty()) {
            setField(Field.RSPAMD_RESULT, findings.getRspamdResult());
        }
    }

    void setSignature(@Nullable Signature signature) {
        this.signature = signature;
    }

    void setAttachmentOffsets(List<Long> attachmentOffsets) {
        this.attachmentOffsets = attachmentOffsets;
    }

    void markRelaySpam() {
        isRelaySpam = true;
    }

    void removeField(Field field) {
        fieldValues.remove(field);
    }

    /** Call it before the first {@link #recordSenderField}. */
    void trustRelay(Relay relay) {
        relayFields = new RelayFields(relay);
    }

    void recordSenderField(HeaderField senderField) {
        if (relayFields != null) {
            relayFields.readField(senderField);
        }
        for (Field field : FIELDS) {
            if (field.hasName(senderField.getName())) {
                fieldValues.putIfAbsent(field, "");
            }
        }
    }

    public Delivery createDelivery(Envelope envelope) {
        if (relayFields != null) {
            relayFields.applyVerdicts(this);
        }
        boolean isJunk = isSpam || isRelaySpam || isUnsafe || signature != null;
        StringBuilder header = new StringBuilder(64);
        if (Double.isNaN(score)) {
            header.append(FallbackVerdict.STATUS_LINE);
        } else {
            header.append("X-Spam-Status: ")
                    .append(formatStatus(isJunk, score))
                    .append(signature == null ? "" : " signature=" + signature.name())
                    .append(isRelaySpam ? " relay=spam" : "")
                    .append("\r\n");
        }
        fieldValues.forEach((field, value) -> header.append(field.headerName)
                .append(": ")
                .append(value.isEmpty() ? getDefaultValue(field, isJunk) : value)
                .append("\r\n"));
        Delivery.Builder delivery = Delivery.newBuilder()
                .setIsJunk(isJunk)
                .setIsUnsafe(isUnsafe || signature != null)
                .setHeaderPrefix(ByteString.copyFromUtf8(header.toString()))
                .setReceivedEpochMillis(envelope.getReceivedEpochMillis())
                .setBodySizeBytes(envelope.getBodySizeBytes());
        attachmentOffsets.forEach(delivery::addAttachmentOffsets);
        return delivery.build();
    }

    private String getDefaultValue(Field field, boolean isJunk) {
        return switch (field) {
            case SPAM_FLAG -> isJunk ? "YES" : "NO";
            case VIRUS_STATUS, RSPAMD_STATUS -> "Unscanned";
            case RSPAMD_RESULT -> "none";
            case AUTHENTICATION_RESULTS -> hostname + "; none";
            case RECEIVED_SPF -> "none (see Authentication-Results)";
        };
    }
}
