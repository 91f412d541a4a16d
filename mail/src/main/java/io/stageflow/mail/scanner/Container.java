package io.stageflow.mail.scanner;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** A compressed or encoded format that {@link ContainerFinder} recognizes but does not unpack. */
enum Container {
    /** clamd unpacks it only with a module that Debian omits. */
    RAR("RAR", Support.PROBED, "526172211a0700", "526172211a070100"),
    ZIP_UNSUPPORTED_METHOD("ZIP compression method", Support.NONE),
    ZSTANDARD("Zstandard", Support.NONE, "28b52ffd"),
    LZ4("LZ4", Support.NONE, "04224d18", "02214c18"),
    LZIP("lzip", Support.NONE, "4c5a495001"),
    LZOP("lzop", Support.NONE, "894c5a4f000d0a1a0a"),
    LZMA("LZMA", Support.NONE, "5d0000"),
    COMPRESS("compress", Support.NONE, "1f9d"),
    ACE("ACE", Support.NONE, "2a2a4143452a2a14"),
    WIM("WIM", Support.NONE, "4d5357494d000000"),
    SQUASHFS("SquashFS", Support.NONE, "68737173"),
    STUFFIT("StuffIt", Support.NONE, "537475666649742028632931393937", "537475666649742110"),
    ZPAQ("ZPAQ", Support.NONE, "376b5374a03183d3"),
    SEVEN_ZIP("7z", Support.UNPACKED, "377abcaf271c"),
    XZ("xz", Support.UNPACKED, "fd377a585a00"),
    BZIP2("bzip2", Support.UNPACKED, "425a68", "425a6839314159265359"),
    CABINET("CAB", Support.UNPACKED, "4d53434600000000"),
    ARJ("ARJ", Support.UNPACKED, "60ea"),
    XAR("XAR", Support.UNPACKED, "78617221001c"),
    EGG("EGG", Support.UNPACKED, "454747410001"),
    ALZ("ALZ", Support.UNPACKED, "414c5a01"),
    // The texts "/EmbeddedFile", "\\objdata", "NullsoftInst", and the first lines of uuencode, yEnc and BinHex.
    PDF_ATTACHMENT("PDF", Support.UNPACKED, "2f456d62656464656446696c65"),
    RTF_OBJECT("RTF", Support.UNPACKED, "5c6f626a64617461"),
    INSTALLER("NSIS", Support.UNPACKED, "4e756c6c736f6674496e7374"),
    TEXT_ENCODING(
            "encoded text",
            Support.UNPACKED,
            "626567696e2036303020",
            "626567696e2036343420",
            "626567696e2036363420",
            "626567696e2036363620",
            "626567696e2037353520",
            "626567696e2037373720",
            "3d79626567696e20",
            "636f6e76657274656420776974682042696e486578"),
    ZIP_OTHER_METHOD("ZIP", Support.UNPACKED),
    BEYOND_LIMITS("a large or deeply nested archive", Support.UNPACKED);

    /** Whether clamd 1.4 unpacks a format. */
    enum Support {
        NONE,
        PROBED,
        /** It may still contain a format that clamd skips. */
        UNPACKED
    }

    /** Other data has a shorter magic number by chance, so that counts only at the start of a file. */
    static final int MIN_UNANCHORED_MAGIC_LENGTH = 5;

    final String label;
    final Support support;

    @SuppressWarnings("ImmutableEnumChecker") // No code changes the arrays.
    final List<byte[]> magicNumbers;

    Container(String label, Support support, String... hexMagicNumbers) {
        this.label = label;
        this.support = support;
        this.magicNumbers =
                Stream.of(hexMagicNumbers).map(HexFormat.of()::parseHex).toList();
    }
}
