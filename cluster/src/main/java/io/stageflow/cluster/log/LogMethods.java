package io.stageflow.cluster.log;

import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.AppendResponse;
import io.stageflow.cluster.log.proto.ExclusionUpdate;
import io.stageflow.cluster.log.proto.InventoryRequest;
import io.stageflow.cluster.log.proto.InventoryResponse;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.cluster.log.proto.ReadRequest;
import io.stageflow.cluster.log.proto.ReadResponse;
import io.stageflow.cluster.log.proto.RecordCopies;
import io.stageflow.cluster.log.proto.ReleaseList;
import io.stageflow.cluster.log.proto.ReleaseResponse;
import io.stageflow.cluster.log.proto.ScanResponse;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.proto.WindowRequest;
import io.stageflow.cluster.log.proto.WindowResponse;
import io.stageflow.cluster.rpc.RpcMethod;
import java.time.Duration;

/** The requests of the message log. */
public final class LogMethods {
    public static final RpcMethod<AppendRequest, AppendResponse> APPEND =
            new RpcMethod<>(20, "log-append", AppendRequest.parser(), AppendResponse.parser()).asReplaceable();
    public static final RpcMethod<ReadRequest, ReadResponse> READ =
            new RpcMethod<>(21, "log-read", ReadRequest.parser(), ReadResponse.parser(), /* isReadOnly= */ true);
    public static final RpcMethod<StreamExchange, StreamExchange> EXCHANGE =
            new RpcMethod<>(22, "log-exchange", StreamExchange.parser(), StreamExchange.parser());
    public static final RpcMethod<StreamState, ScanResponse> SCAN =
            new RpcMethod<>(23, "log-scan", StreamState.parser(), ScanResponse.parser()).asReplaceable();
    public static final RpcMethod<ListRequest, ListResponse> LIST =
            new RpcMethod<>(24, "log-list", ListRequest.parser(), ListResponse.parser());
    public static final RpcMethod<ExclusionUpdate, ExclusionUpdate> EXCLUDE =
            new RpcMethod<>(27, "log-exclude", ExclusionUpdate.parser(), ExclusionUpdate.parser());

    public static final RpcMethod<InventoryRequest, InventoryResponse> INVENTORY =
            new RpcMethod<>(30, "log-inventory", InventoryRequest.parser(), InventoryResponse.parser());
    public static final RpcMethod<WindowRequest, WindowResponse> WINDOW =
            new RpcMethod<>(31, "log-window", WindowRequest.parser(), WindowResponse.parser());
    public static final RpcMethod<ReleaseList, ReleaseResponse> RELEASE =
            new RpcMethod<>(32, "log-release", ReleaseList.parser(), ReleaseResponse.parser()).asReplaceable();

    public static final RpcMethod<InventoryRequest, StreamExchange> LOST_PAIR_STREAMS =
            new RpcMethod<>(33, "log-lost-pair-streams", InventoryRequest.parser(), StreamExchange.parser());

    public static final RpcMethod<RecordCopies, RecordCopies> FIND_COPIES =
            new RpcMethod<>(34, "log-find-copies", RecordCopies.parser(), RecordCopies.parser());

    public static final RpcMethod<StreamState, StreamState> EVICT =
            new RpcMethod<>(35, "log-evict", StreamState.parser(), StreamState.parser());

    public static final Duration TIMEOUT = Duration.ofSeconds(5);

    private LogMethods() {}
}
