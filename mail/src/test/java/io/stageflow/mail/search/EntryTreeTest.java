package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;

class EntryTreeTest {
    private static final String TERM_CHARACTERS = "\u0001bc\u0080\u00fe\u00ff";

    private record Entry(String term, int cursorIndex) {}

    /** The terms share prefixes of every length, so they differ in each part of a key and after its end. */
    @Property(tries = 200, seed = "1")
    void ordersEntriesByTermAndThenByCursor(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        String prefix = drawCharacter(random).repeat(20);
        EntryCursor[] cursors = new EntryCursor[random.nextInt(1, 40)];
        List<Entry> expected = new ArrayList<>();
        for (int index = 0; index < cursors.length; index++) {
            List<String> terms = Stream.generate(() -> prefix.substring(random.nextInt(21)) + drawCharacter(random))
                    .limit(random.nextInt(60))
                    .sorted()
                    .toList();
            cursors[index] = writeTerms(terms);
            for (String term : terms) {
                expected.add(new Entry(term, index));
            }
        }
        expected.sort(Comparator.comparing(Entry::term));

        List<Entry> actual = new ArrayList<>();
        for (EntryTree tree = new EntryTree(cursors); !tree.isExhausted(); tree.advanceWinner()) {
            EntryCursor winner = cursors[tree.getWinnerIndex()];
            actual.add(new Entry(
                    new String(winner.bytes, winner.termOffset, winner.termLength, ISO_8859_1), tree.getWinnerIndex()));
        }

        assertThat(actual).isEqualTo(expected);
    }

    private static String drawCharacter(SplittableRandom random) {
        return String.valueOf(TERM_CHARACTERS.charAt(random.nextInt(TERM_CHARACTERS.length())));
    }

    private static EntryCursor writeTerms(List<String> terms) throws IOException {
        ByteBuffersDataOutput content = new ByteBuffersDataOutput();
        PostingsWriter writer = new PostingsWriter(new ByteBuffersIndexOutput(content, "postings", "postings"));
        TermEntry entry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
        for (String term : terms) {
            entry.startEntry(TermBytes.addPadding(new BytesRef(term.getBytes(ISO_8859_1))), 0, term.length(), 0);
            writer.writeEntry(entry);
        }
        for (String _ : IndexSchema.INVERTED_FIELDS) {
            writer.endField();
        }
        IndexInput input = new ByteBuffersIndexInput(content.toDataInput(), "postings");
        return new PostingsReader(input, input.length(), 1).openCursor(0);
    }
}
