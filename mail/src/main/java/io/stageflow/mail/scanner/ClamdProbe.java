package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;

/**
 * A harmless message that clamd cannot scan completely. With {@code option}, its alert starts with {@code alertPrefix}.
 */
record ClamdProbe(String option, String alertPrefix, String message) {
    static final String LIMIT_OPTION = "AlertExceedsMax";
    static final String LIMIT_ALERT_PREFIX = "Heuristics.Limits.Exceeded";
    static final String ENCRYPTION_ALERT_PREFIX = "Heuristics.Encrypted.";

    /** Above the highest MaxRecursion that clamd allows. */
    private static final int NESTING_DEPTH = 110;

    /** The text "Stageflow probe", stored by {@code zip -P probe}. */
    private static final String ENCRYPTED_ARCHIVE_BASE64 = """
            UEsDBAoACQAAAM1OKV7gyqJFGwAAAA8AAAABAAAAYShmyA8WXJc1RlVCKldPb+b8darhSpyTJudfMVBLBwjgyqJFGwAAAA8AAABQ
            SwECHgMKAAkAAADNTile4MqiRRsAAAAPAAAAAQAAAAAAAAABAAAApIEAAAAAYVBLBQYAAAAAAQABAC8AAABKAAAAAAA=
            """;

    /** A RAR 4 archive with that ZIP file as a stored entry. */
    private static final String RAR_ARCHIVE_BASE64 = """
            UmFyIRoHAM+QcwAADQAAAAAAAACbenQAgCUAjwAAAI8AAAAD0y72egAAIVwUMAUApIEAAGEuemlwUEsDBAoACQAAAM1OKV7gyqJF
            GwAAAA8AAAABAAAAYShmyA8WXJc1RlVCKldPb+b8darhSpyTJudfMVBLBwjgyqJFGwAAAA8AAABQSwECHgMKAAkAAADNTile4Mqi
            RRsAAAAPAAAAAQAAAAAAAAABAAAApIEAAAAAYVBLBQYAAAAAAQABAC8AAABKAAAAAADEPXsAQAcA
            """;

    private static final int PADDING_BLOCK_SIZE_BYTES = 16 * 1024;

    /** No password matches its key. */
    private static final String DOCUMENT_START = """
            %%PDF-1.4
            1 0 obj
            << /Filter /Standard /V 1 /R 2 /P -4 /O <%1$s> /U <%1$s> >>
            endobj
            """.formatted("0".repeat(64));

    /** AlertEncrypted combines two options, for archives and for documents. */
    static List<ClamdProbe> createProbes() throws IOException {
        return List.of(
                new ClamdProbe(LIMIT_OPTION, LIMIT_ALERT_PREFIX, createMessage(createNestedArchive())),
                new ClamdProbe(
                        "AlertEncrypted",
                        ENCRYPTION_ALERT_PREFIX,
                        createMessage(Base64.getMimeDecoder().decode(ENCRYPTED_ARCHIVE_BASE64))),
                new ClamdProbe(
                        "AlertEncrypted",
                        ENCRYPTION_ALERT_PREFIX,
                        createMessage((DOCUMENT_START + formatTrailer(DOCUMENT_START.length())).getBytes(UTF_8))));
    }

    /** Returns a message whose alert needs the RAR module. */
    static String createRarMessage() {
        return createMessage(Base64.getMimeDecoder().decode(RAR_ARCHIVE_BASE64));
    }

    /** Returns a small message whose alert follows {@code sizeBytes} that clamd must write to a temporary file. */
    static String createSpaceMessage(long sizeBytes) throws IOException {
        ByteArrayOutputStream archive = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(archive)) {
            // clamd caches an OK by the content's hash, also after it has skipped that content.
            byte[] start = (DOCUMENT_START + "%" + UUID.randomUUID()).getBytes(UTF_8);
            byte[] padding = "\n".repeat(PADDING_BLOCK_SIZE_BYTES).getBytes(UTF_8);
            output.write(start);
            long offset = start.length;
            do {
                output.write(padding);
                offset += padding.length;
            } while (offset < sizeBytes);
            output.write(formatTrailer(offset).getBytes(UTF_8));
        }
        return createMessage(archive.toByteArray());
    }

    /** Returns the end of the encrypted document, which starts at {@code offset}. */
    private static String formatTrailer(long offset) {
        return "xref\n0 0\ntrailer\n<< /Encrypt 1 0 R /ID [<00><00>] >>\nstartxref\n" + offset + "\n%%EOF\n";
    }

    /** As an attachment, a probe also fails if clamd does not decode mail. */
    private static String createMessage(byte[] attachment) {
        return """
                Received: from probe.invalid\r
                From: stageflow@probe.invalid\r
                MIME-Version: 1.0\r
                Content-Type: application/octet-stream; name="probe"\r
                Content-Transfer-Encoding: base64\r
                \r
                %s\r
                """.formatted(Base64.getMimeEncoder().encodeToString(attachment));
    }

    private static byte[] createNestedArchive() throws IOException {
        byte[] content = "Stageflow tests AlertExceedsMax".getBytes(UTF_8);
        for (int depth = 0; depth < NESTING_DEPTH; depth++) {
            ByteArrayOutputStream archive = new ByteArrayOutputStream();
            try (OutputStream output = new GZIPOutputStream(archive)) {
                output.write(content);
            }
            content = archive.toByteArray();
        }
        return content;
    }
}
