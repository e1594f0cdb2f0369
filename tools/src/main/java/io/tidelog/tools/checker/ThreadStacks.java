package io.tidelog.tools.checker;

/** Shows where the clients of a run are blocked. */
final class ThreadStacks {
  private ThreadStacks() {}

  /** Returns the name, state and complete stack of every platform thread. */
  static String formatAllStacks() {
    var text = new StringBuilder();
    Thread.getAllStackTraces()
        .forEach(
            (thread, frames) -> {
              text.append("\n\"%s\" %s".formatted(thread.getName(), thread.getState()));
              for (StackTraceElement frame : frames) {
                text.append("\n\tat ").append(frame);
              }
            });
    return text.toString();
  }
}
