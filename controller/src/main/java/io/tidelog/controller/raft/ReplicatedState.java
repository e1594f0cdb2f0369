package io.tidelog.controller.raft;

import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import java.io.IOException;
import java.io.InputStream;

/** The state that the Raft log builds. Called on Ratis's threads, one call at a time. */
public interface ReplicatedState {
  CommandResult applyCommand(long index, Command command);

  /** Returns the state after the last applied command. */
  byte[] encodeSnapshot();

  /** Replaces the state. */
  void loadSnapshot(InputStream snapshot) throws IOException;
}
