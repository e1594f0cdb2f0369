package io.tidelog.cli;

import java.util.List;

/** Supplies the commands of a module on which {@code cli} does not depend. */
public interface CommandProvider {
  /** Returns classes that have picocli's {@code Command} annotation, in the order of the help. */
  List<Class<?>> listCommands();
}
