package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.CopyResultsRequest;
import io.stageflow.cluster.proto.CoverageRequest;
import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.EarlyResultsRequest;
import io.stageflow.cluster.proto.EarlySequences;
import io.stageflow.cluster.proto.EarlySequencesRequest;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ProcessRangeResponse;
import io.stageflow.cluster.proto.ReadExportRequest;
import io.stageflow.cluster.proto.ReadExportResponse;
import io.stageflow.cluster.proto.ResultQueryRequest;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.proto.StoreResultsRequest;
import io.stageflow.cluster.proto.StoreResultsResponse;
import io.stageflow.cluster.proto.SummaryQueryRequest;
import io.stageflow.cluster.rpc.RpcMethod;

/** The requests between the members of a partition. */
final class DeferredMethods {
    static final RpcMethod<CoverageRequest, CoverageStatus> GET_COVERAGE =
            new RpcMethod<>(100, "deferred.getCoverage", CoverageRequest.parser(), CoverageStatus.parser()).asRoutine();
    static final RpcMethod<ProcessRangeRequest, ProcessRangeResponse> PROCESS_RANGE = new RpcMethod<>(
                    101, "deferred.processRange", ProcessRangeRequest.parser(), ProcessRangeResponse.parser())
            .asReplaceable();
    static final RpcMethod<StoreResultsRequest, StoreResultsResponse> STORE_RESULTS = new RpcMethod<>(
                    102, "deferred.storeResults", StoreResultsRequest.parser(), StoreResultsResponse.parser())
            .asReplaceable();
    static final RpcMethod<ResultQueryRequest, ResultQueryResponse> QUERY_RESULTS = new RpcMethod<>(
                    103,
                    "deferred.queryResults",
                    ResultQueryRequest.parser(),
                    ResultQueryResponse.parser(),
                    /* isReadOnly= */ true)
            .asReplaceable();

    static final RpcMethod<EarlyResultsRequest, EarlySequences> STORE_EARLY_RESULTS = new RpcMethod<>(
                    108, "deferred.storeEarlyResults", EarlyResultsRequest.parser(), EarlySequences.parser())
            .asReplaceable();
    static final RpcMethod<EarlySequencesRequest, EarlySequences> GET_EARLY_SEQUENCES = new RpcMethod<>(
                    109, "deferred.getEarlySequences", EarlySequencesRequest.parser(), EarlySequences.parser())
            .asReplaceable();

    static final RpcMethod<CopyResultsRequest, CoverageStatus> COPY_RESULTS = new RpcMethod<>(
                    114, "deferred.copyResults", CopyResultsRequest.parser(), CoverageStatus.parser())
            .asReplaceable();
    static final RpcMethod<ReadExportRequest, ReadExportResponse> READ_EXPORT = new RpcMethod<>(
                    115, "deferred.readExport", ReadExportRequest.parser(), ReadExportResponse.parser())
            .asReplaceable();

    static final RpcMethod<SummaryQueryRequest, ResultQueryResponse> QUERY_SUMMARIES = new RpcMethod<>(
                    110,
                    "deferred.querySummaries",
                    SummaryQueryRequest.parser(),
                    ResultQueryResponse.parser(),
                    /* isReadOnly= */ true)
            .asReplaceable();

    private DeferredMethods() {}
}
