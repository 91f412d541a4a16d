package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The union of answers to one IndexQuery. The lists have one element per condition. */
record QueryHits(List<SequenceBitmap> matches, List<SequenceBitmap> candidates, SequenceBitmap indexedSequences) {
    QueryHits(IndexQuery query) {
        this(createBitmaps(query), createBitmaps(query), new SequenceBitmap());
    }

    void addAnswer(IndexAnswer answer) throws IOException {
        indexedSequences.addEncoded(answer.getIndexedSequences());
        for (int index = 0; index < answer.getHitsCount(); index++) {
            matches.get(index).addEncoded(answer.getHits(index).getMatches());
            candidates.get(index).addEncoded(answer.getHits(index).getCandidates());
        }
    }

    IndexAnswer encodeAnswer() throws IOException {
        IndexAnswer.Builder answer = IndexAnswer.newBuilder().setIndexedSequences(indexedSequences.encodeWords());
        for (int index = 0; index < matches.size(); index++) {
            answer.addHitsBuilder()
                    .setMatches(matches.get(index).encodeWords())
                    .setCandidates(candidates.get(index).encodeWords());
        }
        return answer.build();
    }

    private static List<SequenceBitmap> createBitmaps(IndexQuery query) {
        return Stream.generate(SequenceBitmap::new)
                .limit(query.getConditionsCount())
                .toList();
    }
}
