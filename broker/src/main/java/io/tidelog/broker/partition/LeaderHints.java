package io.tidelog.broker.partition;

import io.netty.buffer.Unpooled;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.compatibility.RackOmission;
import io.tidelog.broker.protocol.ClusterNodes;
import io.tidelog.broker.protocol.WireWriter;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Writes the current leaders of refused partitions, and their addresses (KIP-951). Reusable. */
public final class LeaderHints {
  private static final int CURRENT_LEADER_SIZE_BYTES = 9;

  private final PartitionDirectory directory;
  private final Set<Broker> leaders = new LinkedHashSet<>();

  public LeaderHints(PartitionDirectory directory) {
    this.directory = directory;
  }

  /**
   * Writes a partition's tagged fields, with a hint under {@code tag} if {@code error} calls for
   * one.
   */
  public void writePartitionTags(WireWriter writer, int tag, long partitionId, Errors error) {
    // A hint would take the client of a reader to the owner.
    if ((error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.FENCED_LEADER_EPOCH)
        && !directory.isReader()) {
      ClusterView view = directory.getLog().getView();
      Partition partition = view.findVisiblePartition(partitionId);
      Broker leader = partition == null ? null : view.brokers().get(view.getLeaderId(partition));
      // Without a hint the client refreshes its metadata, which it must if this broker's view is
      // stale.
      if (partition != null
          && leader != null
          && (leader.brokerId() != directory.getBrokerId()
              || error == Errors.FENCED_LEADER_EPOCH)) {
        leaders.add(leader);
        writer.writeTaggedFieldCount(1);
        writer
            .getBuffer()
            .writeByte(tag)
            .writeByte(CURRENT_LEADER_SIZE_BYTES)
            .writeInt(leader.brokerId())
            .writeInt(partition.leaderEpoch());
        writer.writeTaggedFieldCount(0);
        return;
      }
    }
    writer.writeTaggedFieldCount(0);
  }

  /**
   * Writes a response's tagged fields, with the addresses of the hinted leaders, and forgets those.
   * The racks for a {@code consumer}, which is null for a producer, equal those of its Metadata.
   */
  public void writeResponseTags(
      WireWriter writer, String listenerName, @Nullable ClientProfile consumer) {
    if (leaders.isEmpty()) {
      writer.writeTaggedFieldCount(0);
      return;
    }
    boolean omitsRacks =
        consumer != null && RackOmission.appliesTo(consumer, directory.getLog().getView());
    var endpoints = new WireWriter();
    endpoints.wrapBuffer(Unpooled.buffer(), true);
    ClusterNodes.writeNodes(
        endpoints,
        leaders,
        listenerName,
        (_, host) -> host,
        broker -> omitsRacks ? null : broker.getRack());
    writer.writeTaggedFieldCount(1);
    writer.writeUnsignedVarint(0);
    writer.writeUnsignedVarint(endpoints.getBuffer().readableBytes());
    writer.getBuffer().writeBytes(endpoints.getBuffer());
    leaders.clear();
  }
}
