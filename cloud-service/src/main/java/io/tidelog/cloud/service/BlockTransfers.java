package io.tidelog.cloud.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.codec.CodecException;
import io.tidelog.rpc.MessageCodec;
import io.tidelog.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.List;

/// The RPC method for reads and writes. Each commit calls it, so they have a fixed layout
/// instead of the reflective codec. A request is, big-endian:
///
///     size  field
///        8  handleId
///        8  position
///        4  sizeBytes  of a read; -1 for a write and -2 for a commit, whose data is the attachment
///      2+n  volumeId
///      2+n  hostId
///
/// A commit continues with:
///
///        8  streamId
///        8  sequence
///        1  the number of marker variants, each of which follows as 2+n bytes
///
/// The body of a response is empty if it is `Completed`, or `DataRead` with the data as the
/// attachment. Any other response has the usual encoding.
public final class BlockTransfers {
  public static final RpcMethod<VolumeRequest, VolumeResponse> METHOD =
      new RpcMethod<>("volume.transfer.v1", new RequestCodec(), new ResponseCodec());

  private static final int WRITE_SIZE = -1;
  private static final int COMMIT_SIZE = -2;
  private static final MessageCodec<VolumeResponse> OTHER_RESPONSES =
      MessageCodec.of(VolumeResponse.class);

  private BlockTransfers() {}

  static RpcMethod<VolumeRequest, VolumeResponse> selectMethod(VolumeRequest request) {
    if (!(request instanceof VolumeRequest.SubmitCommand submit)) {
      return VolumeRequest.METHOD;
    }
    return switch (submit.command()) {
      case DeviceCommand.Write _, DeviceCommand.Commit _ -> METHOD;
      case DeviceCommand.Read read when read.sizeBytes() > 0 -> METHOD;
      case DeviceCommand.OpenStream _, DeviceCommand.CheckRestart _ -> VolumeRequest.STREAM_METHOD;
      default -> VolumeRequest.METHOD;
    };
  }

  private static final class RequestCodec implements MessageCodec<VolumeRequest> {
    @Override
    public void encodeMessage(VolumeRequest message, ByteBuf body, List<ByteBuf> attachments) {
      var request = (VolumeRequest.SubmitCommand) message;
      body.writeLong(request.handleId());
      if (request.command() instanceof DeviceCommand.Write write) {
        body.writeLong(write.position()).writeInt(WRITE_SIZE);
        attachments.add(write.data());
      } else if (request.command() instanceof DeviceCommand.Commit commit) {
        body.writeLong(commit.position()).writeInt(COMMIT_SIZE);
        attachments.add(commit.data());
      } else {
        var read = (DeviceCommand.Read) request.command();
        body.writeLong(read.position()).writeInt(read.sizeBytes());
      }
      writeString(body, request.volumeId());
      writeString(body, request.hostId());
      if (request.command() instanceof DeviceCommand.Commit commit) {
        body.writeLong(commit.streamId())
            .writeLong(commit.sequence())
            .writeByte(commit.markerVariants().size());
        for (byte[] variant : commit.markerVariants()) {
          body.writeShort(variant.length).writeBytes(variant);
        }
      }
    }

    @Override
    public VolumeRequest decodeMessage(ByteBuf body, ByteBuf attachmentBytes) {
      try {
        long handleId = body.readLong();
        long position = body.readLong();
        int sizeBytes = body.readInt();
        return new VolumeRequest.SubmitCommand(
            readString(body),
            readString(body),
            handleId,
            switch (sizeBytes) {
              case WRITE_SIZE -> new DeviceCommand.Write(position, attachmentBytes.retainedSlice());
              case COMMIT_SIZE -> readCommit(body, position, attachmentBytes);
              default -> new DeviceCommand.Read(position, sizeBytes);
            });
      } catch (IndexOutOfBoundsException e) {
        throw new CodecException("A volume request is truncated", e);
      }
    }

    private static DeviceCommand readCommit(ByteBuf body, long position, ByteBuf data) {
      long streamId = body.readLong();
      long sequence = body.readLong();
      int variantCount = body.readUnsignedByte();
      var variants = new ArrayList<byte[]>(variantCount);
      while (variants.size() < variantCount) {
        var variant = new byte[body.readUnsignedShort()];
        body.readBytes(variant);
        variants.add(variant);
      }
      return new DeviceCommand.Commit(streamId, sequence, position, data.retainedSlice(), variants);
    }

    private static void writeString(ByteBuf body, String text) {
      byte[] bytes = text.getBytes(UTF_8);
      body.writeShort(bytes.length).writeBytes(bytes);
    }

    private static String readString(ByteBuf body) {
      return body.readString(body.readUnsignedShort(), UTF_8);
    }
  }

  private static final class ResponseCodec implements MessageCodec<VolumeResponse> {
    @Override
    public void encodeMessage(VolumeResponse message, ByteBuf body, List<ByteBuf> attachments) {
      if (message instanceof VolumeResponse.DataRead read) {
        attachments.add(read.data());
      } else if (!(message instanceof VolumeResponse.Completed)) {
        OTHER_RESPONSES.encodeMessage(message, body, attachments);
      }
    }

    @Override
    public VolumeResponse decodeMessage(ByteBuf body, ByteBuf attachmentBytes) {
      if (body.isReadable()) {
        return OTHER_RESPONSES.decodeMessage(body, attachmentBytes);
      }
      return attachmentBytes.isReadable()
          ? new VolumeResponse.DataRead(attachmentBytes.retainedSlice())
          : new VolumeResponse.Completed();
    }
  }
}
