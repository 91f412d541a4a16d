package io.stageflow.mail.search;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/** Matches the documents of one partition. A {@code TermQuery} would read all their postings for {@code docFreq}. */
final class PartitionQuery extends Query {
    private final int partitionId;

    PartitionQuery(int partitionId) {
        this.partitionId = partitionId;
    }

    @Override
    public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost) {
        return new ConstantScoreWeight(this, boost) {
            @Override
            public ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
                return new DefaultScorerSupplier(new ConstantScoreScorer(
                        score(),
                        scoreMode,
                        SharedContent.findDocuments(leaf.reader(), IndexSchema.createPartitionTerm(partitionId))));
            }

            @Override
            public boolean isCacheable(LeafReaderContext leaf) {
                return false;
            }
        };
    }

    @Override
    public void visit(QueryVisitor visitor) {
        visitor.visitLeaf(this);
    }

    @Override
    public String toString(String field) {
        return "partitionId=" + partitionId;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionQuery query && query.partitionId == partitionId;
    }

    @Override
    public int hashCode() {
        return partitionId;
    }
}
