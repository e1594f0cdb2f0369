package io.tidelog.controller.raft;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.protocol.Command;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** The data of a Raft log entry: one byte with the format version, then the encoded command. */
final class LogEntryCodec {

  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);

  private LogEntryCodec() {}

  static ByteString encodeCommand(Command command) {
    return ByteString.copyFrom(new byte[] {FormatVersion.CURRENT})
        .concat(ByteString.copyFrom(COMMAND_CODEC.encodeValue(command)));
  }

  static Command decodeCommand(ByteString data) {
    checkState(
        FormatVersion.isReadable(data.byteAt(0)),
        "A log entry has formatVersion=%d, expected %d; upgrade this controller",
        data.byteAt(0),
        FormatVersion.CURRENT);
    return COMMAND_CODEC.decodeValue(data.substring(1).toByteArray());
  }
}
