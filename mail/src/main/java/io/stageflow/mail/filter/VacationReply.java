package io.stageflow.mail.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.stageflow.mail.mime.AddressLists;
import io.stageflow.mail.mime.AddressParser;
import io.stageflow.mail.mime.DecodedMessage;
import io.stageflow.mail.proto.FilterInput;
import io.stageflow.mail.proto.FilterResult;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.sieve.Actions;
import io.stageflow.mail.sieve.SieveException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeUtility;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** Decides whether a message may get a vacation reply, and writes it (RFC 5230 sections 4 and 5, RFC 3834). */
record VacationReply(Actions.Vacation vacation, FilterInput input, DecodedMessage message) {
    private static final Pattern AUTOMATIC_SENDER = Pattern.compile(
            "(?i)(?:mailer-daemon|listserv|majordomo|owner-.*|.*-(?:owner|request|bounces?)|bounces?|(?:do[-_.]?not|no)[-_.]?reply)(?:[+-].*)?@.*");
    private static final List<String> LIST_FIELDS = List.of(
            "list-id", "list-help", "list-subscribe", "list-unsubscribe", "list-post", "list-owner", "list-archive");
    private static final List<String> RECIPIENT_FIELDS =
            List.of("to", "cc", "bcc", "resent-to", "resent-cc", "resent-bcc");
    private static final Pattern MESSAGE_ID = Pattern.compile("<[!-~&&[^<>]]{1,900}>");
    private static final DateTimeFormatter DATE_FORMAT =
            DateTimeFormatter.ofPattern("EEE, d MMM yyyy HH:mm:ss Z", Locale.US).withZone(ZoneOffset.UTC);
    private static final int MAX_SUBJECT_LENGTH = 500;
    private static final int MAX_REFERENCE_COUNT = 20;
    private static final int MAX_REASON_LENGTH = 32 * 1024;

    /** The mailbox then checks whether the sender has had this reply. */
    void addReply(FilterResult.Builder result, String hostname, Instant time) {
        if (vacation.reason().length() > MAX_REASON_LENGTH) {
            throw new SieveException("the reply exceeds " + MAX_REASON_LENGTH + " characters");
        }
        Optional<String> ownAddress = findAddressInHeader();
        if (ownAddress.isEmpty() || isAutomatic()) {
            return;
        }
        String sender = input.getReversePath();
        byte[] digest = DigestUtils.sha256(sender.toLowerCase(Locale.ROOT) + "\0" + vacation.handle());
        result.setReplyId(ByteBuffer.wrap(digest).getLong())
                .setReplyPeriodSeconds(vacation.period().toSeconds());
        String messageId =
                DigestUtils.sha256Hex(input.getMailbox() + sender + time).substring(0, 32) + "@" + hostname;
        try {
            result.getReplyBuilder()
                    .setRecipient(sender)
                    .setContent(ByteString.copyFromUtf8(formatReply(ownAddress.get(), messageId, time)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private Stream<String> streamOwnAddresses() {
        return Stream.concat(
                        Stream.of(
                                input.getRecipient().replaceFirst("\\+[^@]*@", "@"),
                                input.getRecipient(),
                                AccountRegistry.getFirstAddress(input.getMailbox())),
                        vacation.addresses().stream())
                .flatMap(address -> AddressLists.parseOnlyAddress(address).stream());
    }

    /** Returns the user's address to which the sender has written. */
    private Optional<String> findAddressInHeader() {
        Set<String> addressees = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        RECIPIENT_FIELDS.forEach(name -> addressees.addAll(message.listAddresses(name)));
        return streamOwnAddresses().filter(addressees::contains).findFirst();
    }

    private boolean isAutomatic() {
        String sender = input.getReversePath();
        return !AddressLists.isPlainAddress(sender)
                || AUTOMATIC_SENDER.matcher(sender).matches()
                || streamOwnAddresses().anyMatch(sender::equalsIgnoreCase)
                || LIST_FIELDS.stream()
                        .anyMatch(name -> !message.listRawValues(name).isEmpty())
                || hasValue("auto-submitted", "(?!no\\b).*")
                || hasValue("precedence", "(?:bulk|list|junk)\\b.*")
                || hasValue("x-auto-response-suppress", ".*\\b(?:all|oof)\\b.*");
    }

    private boolean hasValue(String name, String pattern) {
        return message.listRawValues(name).stream().anyMatch(value -> value.matches("(?is)" + pattern));
    }

    private String formatReply(String ownAddress, String messageId, Instant time) throws IOException {
        StringBuilder text = new StringBuilder();
        addField(text, "From", formatFrom(ownAddress));
        addField(text, "To", "<" + input.getReversePath() + ">");
        addField(text, "Subject", MimeUtility.encodeText(createSubject(), "UTF-8", null));
        addField(text, "Date", DATE_FORMAT.format(time));
        addField(text, "Message-ID", "<" + messageId + ">");
        for (String originalId : streamMessageIds("message-id").limit(1).toList()) {
            addField(text, "In-Reply-To", originalId);
            addField(
                    text,
                    "References",
                    String.join(
                            " ",
                            Stream.concat(
                                            streamMessageIds("references").limit(MAX_REFERENCE_COUNT),
                                            Stream.of(originalId))
                                    .toList()));
        }
        text.append("Auto-Submitted: auto-replied\r\nX-Auto-Response-Suppress: All\r\nMIME-Version: 1.0\r\n");
        if (vacation.isMime()) {
            return text.append(vacation.reason()).toString();
        }
        text.append("Content-Type: text/plain; charset=utf-8\r\n");
        return vacation.reason().lines().allMatch(line -> line.matches("[\t -~]{0,998}"))
                ? text + "\r\n" + vacation.reason()
                : text + "Content-Transfer-Encoding: base64\r\n\r\n"
                        + Base64.getMimeEncoder()
                                .encodeToString(vacation.reason().getBytes(UTF_8));
    }

    /** An invalid {@code :from} is ignored (RFC 5230 4.3). */
    private String formatFrom(String ownAddress) throws IOException {
        Optional<String> address = AddressLists.parseOnlyAddress(vacation.from());
        AddressParser.Address parsed = new AddressParser(vacation.from()).readAddress();
        if (address.isEmpty() || parsed == null || parsed.name() == null) {
            return "<" + address.orElse(ownAddress) + ">";
        }
        return new InternetAddress(address.get(), sanitizeText(parsed.name()), "UTF-8").toString();
    }

    private String createSubject() {
        return sanitizeText(
                vacation.subject().isEmpty()
                        ? message.listValues("subject").stream()
                                .findFirst()
                                .map("Auto: "::concat)
                                .orElse("Automated reply")
                        : vacation.subject());
    }

    private Stream<String> streamMessageIds(String name) {
        return message.listRawValues(name).stream()
                .flatMap(value -> MESSAGE_ID.matcher(value).results())
                .map(MatchResult::group);
    }

    /** A line break would start another field. */
    private static String sanitizeText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_SUBJECT_LENGTH)).replaceAll("\\p{Cc}", " ");
    }

    private static void addField(StringBuilder text, String name, String value) {
        text.append(name)
                .append(": ")
                .append(MimeUtility.fold(name.length() + 2, value))
                .append("\r\n");
    }
}
