package io.stageflow.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stageflow.cluster.io.Transport;
import java.lang.management.ManagementFactory;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

public class FrameCodecFuzzTest {
    @Test
    void allocatesForReceivedBytesAndNotForADeclaredLength() throws ProtocolException {
        FrameCodec codec = new FrameCodec();
        assertThat(codec.decodeFrame(Unpooled.copyInt(1, 0))).isNotNull();
        ByteBuf frameStart = Unpooled.copyInt(1, FrameCodec.MAX_FRAME_SIZE_BYTES, 0);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        assertThat(codec.decodeFrame(frameStart)).isNull();
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    }

    @Test
    void decodesOrRejectsMutatedFrames() {
        SplittableRandom random = new SplittableRandom(7);
        ByteBuf frames = Unpooled.buffer();
        FrameCodec.encodeFrame(new Transport.Frame(new byte[5], List.of(new byte[0], new byte[9])), frames);
        for (int round = 0; round < 2000; round++) {
            byte[] input = ByteBufUtil.getBytes(frames);
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            fuzzerTestOneInput(input);
        }
    }

    /** The Jazzer target. The decoded frames encode to a prefix of {@code input}, wherever reads divide it. */
    public static void fuzzerTestOneInput(byte[] input) {
        byte[] encoded = reencodeFrames(input, input.length);
        assertThat(encoded).isEqualTo(Arrays.copyOf(input, encoded.length)).isEqualTo(reencodeFrames(input, 3));
    }

    private static byte[] reencodeFrames(byte[] input, int readSizeBytes) {
        FrameCodec codec = new FrameCodec();
        ByteBuf encoded = Unpooled.buffer();
        try {
            for (int offset = 0; offset < input.length; offset += readSizeBytes) {
                ByteBuf source = Unpooled.wrappedBuffer(input, offset, Math.min(readSizeBytes, input.length - offset));
                for (Transport.Frame frame = codec.decodeFrame(source);
                        frame != null;
                        frame = codec.decodeFrame(source)) {
                    FrameCodec.encodeFrame(frame, encoded);
                }
            }
        } catch (ProtocolException _) {
            // The transport closes the connection.
        }
        return ByteBufUtil.getBytes(encoded);
    }
}
