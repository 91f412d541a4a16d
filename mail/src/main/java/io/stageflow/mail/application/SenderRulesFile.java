package io.stageflow.mail.application;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.stageflow.server.config.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import org.slf4j.LoggerFactory;

/** Keeps the sender rules across restarts, as an encoded {@code SenderGossip} with a checksum. Every method blocks. */
final class SenderRulesFile {
    private final StateFile file;

    SenderRulesFile(Path path) {
        file = new StateFile(path);
    }

    /** Returns no bytes if the file is missing or damaged. Converts a file of version 1, which is Base64 text. */
    byte[] readRules() throws IOException {
        ByteBuffer payload = file.readPayload();
        if (payload != null) {
            return ByteString.copyFrom(payload).toByteArray();
        }
        try {
            byte[] rules = Base64.getDecoder()
                    .decode(ISO_8859_1.decode(file.readRawBytes()).toString().replace("\r\n", ""));
            if (rules.length > 0) {
                writeRules(rules);
            }
            return rules;
        } catch (IllegalArgumentException _) {
            LoggerFactory.getLogger(SenderRulesFile.class)
                    .warn("{} is damaged; partners will resend the rules", file.getName());
            return new byte[0];
        }
    }

    void writeRules(byte[] rules) throws IOException {
        file.writePayload(rules);
    }
}
