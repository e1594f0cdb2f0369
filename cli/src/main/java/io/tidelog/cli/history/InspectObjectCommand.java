package io.tidelog.cli.history;

import io.netty.buffer.ByteBuf;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.admin.TextFormats;
import io.tidelog.cli.command.TargetOptions;
import io.tidelog.cloud.object.ObjectListings;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.model.PartitionIds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Prints and checks one object. */
@Command(
    name = "inspect",
    description =
        "Prints the blocks of one object, and checks their checksums and batches. Needs no controller.")
final class InspectObjectCommand implements Runnable {
  @Parameters(
      paramLabel = "KEY",
      description = "The object's key, from `history list` or a log message.")
  private String key = "";

  @Mixin private TargetOptions target = new TargetOptions();

  @Override
  public void run() {
    ObjectId objectId = ObjectKeys.parseKey(key);
    if (objectId == null) {
      throw new ConfigurationException(
          "Invalid KEY '"
              + key
              + "': expected CLUSTER/log/SHARD/EPOCH-SEQUENCE, as `tidelog history list` prints it.");
    }
    try (var store = new S3ObjectStore(target.loadSettings(), "inspect", 1)) {
      ByteBuf content = readObject(store);
      try {
        printInspection(ObjectInspection.inspectObject(objectId, content), content.readableBytes());
      } catch (CorruptDataException e) {
        throw new OperationException("The footer is damaged: " + e.getMessage() + ".");
      } finally {
        content.release();
      }
    }
  }

  private ByteBuf readObject(ObjectStore store) {
    long sizeBytes =
        HistoryCommands.awaitResult(ObjectListings.listPage(store, key, null)).objects().stream()
            .filter(object -> object.key().equals(key))
            .findFirst()
            .orElseThrow(
                () -> new OperationException("The bucket has no object with key " + key + "."))
            .sizeBytes();
    if (sizeBytes == 0 || sizeBytes > Integer.MAX_VALUE) {
      throw new OperationException("No object of the log has sizeBytes=" + sizeBytes + ".");
    }
    return HistoryCommands.awaitResult(store.readRange(key, 0, (int) sizeBytes));
  }

  private static void printInspection(ObjectInspection inspection, int sizeBytes) {
    ObjectFooter footer = inspection.footer();
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "PARTITION ID",
            "TOPIC NUMBER",
            "PARTITION",
            "START OFFSET",
            "END OFFSET",
            "POSITION",
            "BYTES",
            "MAX TIMESTAMP"));
    footer
        .entriesByPartitionId()
        .forEach(
            (partitionId, entries) ->
                entries.forEach(entry -> rows.add(formatRow(partitionId, entry))));
    System.out.print(TextFormats.formatTable(rows));
    System.out.println(
        "Kind: "
            + footer.kind()
            + ", size: "
            + TextFormats.formatBytes(sizeBytes)
            + ", blocks: "
            + (rows.size() - 1)
            + (footer.kind() == ObjectFooter.Kind.ROOT_PAGES
                ? ", usage table entries: " + inspection.usageEntryCount()
                : ""));
    HistoryCommands.reportProblems(inspection.problems(), inspection.problems().size());
  }

  private static List<String> formatRow(long partitionId, IndexEntry entry) {
    return TextFormats.formatRow(
        partitionId,
        PartitionIds.getTopicNumber(partitionId),
        PartitionIds.getPartitionIndex(partitionId),
        entry.startOffset(),
        entry.endOffset(),
        entry.location().position(),
        entry.location().getPayloadSizeBytes(),
        Instant.ofEpochMilli(entry.maxTimestamp()));
  }
}
