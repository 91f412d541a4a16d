package io.stageflow.simulation;

/** Unwinds the task during which a simulated process ended. */
public final class ProcessTerminatedError extends VirtualMachineError {
    private static final long serialVersionUID = 1;

    public ProcessTerminatedError() {
        super("The simulated process has ended");
    }
}
