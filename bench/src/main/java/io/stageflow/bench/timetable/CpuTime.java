package io.stageflow.bench.timetable;

/** The times of some threads. In {@code runQueueSeconds} they were runnable, but had no CPU or no quota. */
record CpuTime(double userSeconds, double kernelSeconds, double runQueueSeconds) {
    static final CpuTime ZERO = new CpuTime(0, 0, 0);

    CpuTime addTime(CpuTime other, double factor) {
        return new CpuTime(
                userSeconds + factor * other.userSeconds,
                kernelSeconds + factor * other.kernelSeconds,
                runQueueSeconds + factor * other.runQueueSeconds);
    }

    double sumBusySeconds() {
        return userSeconds + kernelSeconds;
    }
}
