package io.stageflow.bench.timetable;

import java.util.HashMap;
import java.util.Map;

/**
 * What some nodes did with their CPU allowance. All values are in core-seconds.
 *
 * @param stealSeconds the allowance times the share of the node's CPUs that the hypervisor took
 * @param ioWaitSeconds the allowance times the share in which those CPUs were idle while a thread waited for a disk
 * @param deviceBusySeconds the allowance times the share in which the block device had a request; NaN on tmpfs
 * @param process includes the threads that ended between two samples, which {@code timesByThreadGroup} lacks
 */
record Usage(
        double allowanceSeconds,
        double stealSeconds,
        double ioWaitSeconds,
        double deviceBusySeconds,
        CpuTime process,
        Map<String, CpuTime> timesByThreadGroup) {
    static final Usage ZERO = new Usage(0, 0, 0, 0, CpuTime.ZERO, Map.of());

    Usage addUsage(Usage other) {
        return addUsage(other, 1);
    }

    Usage addUsage(Usage other, double factor) {
        Map<String, CpuTime> times = new HashMap<>(timesByThreadGroup);
        other.timesByThreadGroup.forEach(
                (group, time) -> times.put(group, getGroupTime(group).addTime(time, factor)));
        return new Usage(
                allowanceSeconds + factor * other.allowanceSeconds,
                stealSeconds + factor * other.stealSeconds,
                ioWaitSeconds + factor * other.ioWaitSeconds,
                deviceBusySeconds + factor * other.deviceBusySeconds,
                process.addTime(other.process, factor),
                times);
    }

    CpuTime getGroupTime(String group) {
        return timesByThreadGroup.getOrDefault(group, CpuTime.ZERO);
    }

    /** Returns the rest of the allowance: the nodes had nothing to run, or other processes had their CPUs. */
    double computeWaitingSeconds() {
        return Math.max(0, allowanceSeconds - process.sumBusySeconds() - stealSeconds - ioWaitSeconds);
    }
}
