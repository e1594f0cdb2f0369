package io.tidelog.controller.mirror;

/** The mirror or the bucket forbids an operation. The message tells the operator what to do. */
public final class MirrorConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MirrorConflictException(String message) {
    super(message);
  }

  static MirrorConflictException reportFence() {
    return requireRestore("A restore has fenced the mirror of these controllers.");
  }

  static MirrorConflictException reportTakeover() {
    return requireRestore(
        "Another leader has taken over the mirror. Unless it is one of these controllers, it runs on a copy of data.directory: stop it.");
  }

  /** Returns an exception whose message is {@code cause}, followed by the steps of a restore. */
  static MirrorConflictException requireRestore(String cause) {
    return new MirrorConflictException(
        cause
            + " To continue the cluster with these controllers, stop them, empty every data.directory and run `tidelog quorum restore`.");
  }
}
