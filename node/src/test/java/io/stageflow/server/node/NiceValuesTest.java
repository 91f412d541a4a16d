package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NiceValuesTest {
    private static final Path THREAD_DIRECTORY = Path.of("/proc/thread-self");

    @ParameterizedTest
    @CsvSource({"smtp-accept-3-1,-8", "ForkJoinPool-1-worker-1,-8", "index-query,-8", "VM Thread,-12", "worker,0"})
    void raisesOnlyTheThreadsForWhichClientsWait(String threadName, int expectedNiceValue) throws Exception {
        assumeTrue(ThreadStatus.readStatus(THREAD_DIRECTORY).niceValue() == 0, "The tests run with a nice value");
        assumeTrue(callOnThread("probe", NiceValues::raiseCurrentThread), "RLIMIT_NICE is below 32");

        int niceValue = callOnThread(threadName, () -> {
            int threadId = ThreadStatus.readCurrentThreadId();
            NiceValues.raiseNewThreads(Map.of(threadId, ThreadStatus.readStatus(THREAD_DIRECTORY)));
            return ThreadStatus.readStatus(THREAD_DIRECTORY).niceValue();
        });

        assertThat(niceValue).isEqualTo(expectedNiceValue);
    }

    @ParameterizedTest
    @CsvSource({"C1 CompilerThread0,-8,4", "C2 CompilerThread0,-8,4", "worker,0,0"})
    void raisesTheCompilersWhileTheNodeIsCold(String threadName, int coldNiceValue, int warmNiceValue)
            throws Exception {
        assumeTrue(ThreadStatus.readStatus(THREAD_DIRECTORY).niceValue() == 0, "The tests run with a nice value");
        assumeTrue(callOnThread("probe", NiceValues::raiseCurrentThread), "RLIMIT_NICE is below 32");

        assertThat(callOnThread(threadName, () -> List.of(updateCurrentThread(true), updateCurrentThread(false))))
                .containsExactly(coldNiceValue, warmNiceValue);
    }

    @ParameterizedTest
    @CsvSource({"ForkJoinPool-1-worker-1,true", "raft-wal,true", "smtp-accept-3-1,false", "worker,false"})
    void shortensTheSlicesOfThreadsThatTheLoopWakesButNotOfTheirChildren(String threadName, boolean isShort)
            throws Exception {
        assumeTrue(ThreadStatus.readStatus(THREAD_DIRECTORY).niceValue() == 0, "The tests run with a nice value");
        assumeTrue(callOnThread("probe", NiceValues::raiseCurrentThread), "RLIMIT_NICE is below 32");
        String[] release = System.getProperty("os.version").split("\\D", -1);
        assumeTrue(100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 612, "Linux is before 6.12");

        List<Boolean> areShort = callOnThread(threadName, () -> {
            NiceValues.raiseNewThreads(
                    Map.of(ThreadStatus.readCurrentThreadId(), ThreadStatus.readStatus(THREAD_DIRECTORY)));
            return List.of(hasShortSlice(), callOnThread("child", NiceValuesTest::hasShortSlice));
        });

        assertThat(areShort).containsExactly(isShort, false);
    }

    private static boolean hasShortSlice() throws Exception {
        return Files.readAllLines(THREAD_DIRECTORY.resolve("sched")).stream()
                .anyMatch(line -> line.matches("se\\.slice +: +" + ShortSlices.SLICE_NANOS));
    }

    private static int updateCurrentThread(boolean isCold) throws Exception {
        NiceValues.updateCompilerThreads(
                Map.of(ThreadStatus.readCurrentThreadId(), ThreadStatus.readStatus(THREAD_DIRECTORY)), isCold);
        return ThreadStatus.readStatus(THREAD_DIRECTORY).niceValue();
    }

    private static <T> T callOnThread(String name, Callable<T> task) throws Exception {
        try (ExecutorService executor =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory())) {
            return executor.submit(task).get();
        }
    }
}
