package io.tidelog.history.repair;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.inspect.BucketListing;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ObjectWriter;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.history.repair.BlockSelector.Candidate;
import io.tidelog.history.repair.IndexSurvey.DamagedPage;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rebuilds damaged or missing index pages and usage tables from the footers of the other objects.
 * It writes a page only if it has the recorded offsets, data size and encoded size, and the
 * reference counts of its objects then add up. The page keeps its location, so the cluster may keep
 * running. Its steps run one after another.
 */
public final class IndexRepair {
  /** The keys of the rewritten objects, and why any other could not be rebuilt. */
  public record Report(List<String> repairedKeys, List<String> problems) {}

  private static final String PURPOSE = "repair";
  private static final int MAX_PUT_ATTEMPT_COUNT = 5;

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final ObjectWriter writer;
  private final IndexSurvey survey;
  private final Comparator<ObjectId> preference;
  private final Report report = new Report(new ArrayList<>(), new ArrayList<>());

  /** The objects that may have a block of a damaged page, or a row of a damaged table. */
  private final Map<ObjectId, Long> sizesById = new ConcurrentSkipListMap<>();

  private final Queue<Candidate> candidates = new ConcurrentLinkedQueue<>();
  private final Map<Long, List<IndexEntry>> extentsByPartitionId = new HashMap<>();
  private final Map<Long, List<IndexEntry>> leavesByPartitionId = new HashMap<>();

  private IndexRepair(
      HistoryContext context,
      ObjectStore store,
      HistorySnapshot snapshot,
      Comparator<ObjectId> preference) {
    this.preference = preference;
    this.context = context;
    this.store = store;
    reader = new BlockReader(context, store, PURPOSE);
    writer =
        new ObjectWriter(
            context, store, PURPOSE, attemptCount -> attemptCount < MAX_PUT_ATTEMPT_COUNT);
    survey = new IndexSurvey(context, reader, snapshot);
  }

  public static CompletableFuture<Report> repairIndex(HistoryContext context, ObjectStore store) {
    // After a merge the later copy is the live one, and after a repeated upload the earlier one.
    return runPass(context, store, Comparator.reverseOrder())
        .thenCompose(
            first ->
                first.problems.isEmpty()
                    ? CompletableFuture.completedFuture(first)
                    : runPass(context, store, Comparator.naturalOrder())
                        .thenApply(
                            second ->
                                new Report(
                                    Stream.concat(
                                            first.repairedKeys.stream(),
                                            second.repairedKeys.stream())
                                        .toList(),
                                    second.problems)));
  }

  private static CompletableFuture<Report> runPass(
      HistoryContext context, ObjectStore store, Comparator<ObjectId> preference) {
    return context
        .controller()
        .runQuery(new HistoryQuery.DescribeHistory())
        .thenCompose(snapshot -> new IndexRepair(context, store, snapshot, preference).runRepair());
  }

  private CompletableFuture<Report> runRepair() {
    Executor executor = context.executor();
    return survey
        .readIndex()
        .thenCompose(_ -> listCandidateObjects())
        .thenCompose(
            _ ->
                AsyncLoops.runInParallel(
                    executor,
                    List.copyOf(sizesById.entrySet()),
                    object -> readCandidates(object.getKey(), object.getValue())))
        .thenCompose(
            _ ->
                AsyncLoops.runInParallel(
                    executor,
                    selectBlocks(PageReference.class),
                    leaf -> survey.readLeaf(leaf.partitionId(), leaf.entry())))
        .thenApply(_ -> selectBlocks(Extent.class))
        .thenCompose(
            _ ->
                AsyncLoops.runForEach(
                    executor,
                    listDamagedObjects(),
                    objectId ->
                        ReadFailures.handleDamage(
                            rebuildObject(objectId),
                            failure ->
                                report.problems.add(
                                    "Cannot rebuild key="
                                        + context.formatKey(objectId)
                                        + ": "
                                        + failure.getMessage()))))
        .thenApply(_ -> report);
  }

  private CompletableFuture<Void> listCandidateObjects() {
    survey
        .listUnexplainedObjects()
        .forEach(usage -> sizesById.put(usage.objectId(), usage.sizeBytes()));
    if (survey.getDamagedShards().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return BucketListing.listObjectSizes(
            store, context.view().get().clusterId(), context.executor())
        .thenAccept(
            listed -> {
              listed.keySet().removeIf(survey::isUsageKnown);
              survey
                  .getSnapshot()
                  .objects()
                  .unlinkedObjects()
                  .forEach(dead -> listed.remove(dead.objectId()));
              sizesById.putAll(listed);
            });
  }

  /** Ignores an unreadable object: a page that needs it then fails its checks. */
  private CompletableFuture<Void> readCandidates(ObjectId objectId, long sizeBytes) {
    return ReadFailures.handleDamage(
        reader
            .readLayout(objectId)
            .thenCompose(
                layout -> {
                  sizesById.put(
                      objectId,
                      (long)
                          layout.computeEndPosition(
                              layout.holes().isEmpty() ? (int) sizeBytes : layout.sizeBytes()));
                  return reader.readFooter(objectId, sizeBytes);
                })
            .thenAccept(
                footer -> {
                  if (footer.kind() != ObjectFooter.Kind.ROOT_PAGES
                      && footer.kind() != ObjectFooter.Kind.PARTITION_ROOT) {
                    footer
                        .entriesByPartitionId()
                        .forEach(
                            (partitionId, entries) ->
                                entries.forEach(
                                    entry -> candidates.add(new Candidate(partitionId, entry))));
                  }
                }),
        _ -> {});
  }

  private List<Candidate> selectBlocks(Class<? extends IndexEntry> type) {
    Map<Long, List<DamagedPage>> pagesByPartitionId =
        survey.listDamagedPages().stream().collect(Collectors.groupingBy(DamagedPage::partitionId));
    List<Candidate> selected =
        new BlockSelector(
                survey,
                candidates.stream()
                    .filter(
                        block ->
                            type.isInstance(block.entry())
                                && pagesByPartitionId
                                    .getOrDefault(block.partitionId(), List.of())
                                    .stream()
                                    .anyMatch(page -> belongsToPage(block.entry(), page)))
                    .toList(),
                preference)
            .selectBlocks();
    selected.forEach(
        block ->
            (block.entry() instanceof Extent ? extentsByPartitionId : leavesByPartitionId)
                .computeIfAbsent(block.partitionId(), _ -> new ArrayList<>())
                .add(block.entry()));
    return selected;
  }

  private boolean belongsToPage(IndexEntry entry, DamagedPage page) {
    return page.mayList(entry)
        && !(page.root()
            && entry instanceof Extent
            && leavesByPartitionId.getOrDefault(page.partitionId(), List.of()).stream()
                .anyMatch(
                    leaf ->
                        entry.endOffset() > leaf.startOffset()
                            && entry.endOffset() <= leaf.endOffset()));
  }

  private Set<ObjectId> listDamagedObjects() {
    Set<ObjectId> objectIds = new TreeSet<>();
    survey.listDamagedPages().forEach(page -> objectIds.add(page.location().objectId()));
    survey
        .getDamagedShards()
        .forEach(
            shard ->
                objectIds.add(
                    requireNonNull(survey.getSnapshot().shards().get(shard).usageTable())
                        .objectId()));
    return objectIds;
  }

  private CompletableFuture<Void> rebuildObject(ObjectId objectId) {
    List<ShardHeader> headers = survey.getSnapshot().shards();
    int shard =
        IntStream.range(0, headers.size())
            .filter(index -> headers.get(index).containsBlock(new BlockLocation(objectId, 0, 0)))
            .findFirst()
            .orElse(-1);
    List<IndexSurvey.Page> pages = survey.listPages(objectId);
    Map<BlockLocation, DamagedPage> damaged =
        survey.listDamagedPages().stream()
            .collect(Collectors.toMap(DamagedPage::location, page -> page));
    var builder =
        new ObjectBuilder(
            objectId,
            shard >= 0
                ? ObjectFooter.Kind.ROOT_PAGES
                : pages.getFirst().root()
                    ? ObjectFooter.Kind.PARTITION_ROOT
                    : ObjectFooter.Kind.LEAF_PAGES);
    return reader
        .readPages(
            pages.stream()
                .map(IndexSurvey.Page::location)
                .filter(location -> !damaged.containsKey(location))
                .toList())
        .thenCompose(
            payloads -> {
              Iterator<byte[]> intact = payloads.iterator();
              for (IndexSurvey.Page page : pages) {
                DamagedPage damage = damaged.get(page.location());
                builder.skipTo(page.location().position());
                if (!builder
                    .addPage(
                        page.partitionId(),
                        damage == null
                            ? IndexCodec.decodeEntries(intact.next())
                            : rebuildPage(damage))
                    .location()
                    .equals(page.location())) {
                  throw new CorruptDataException("The rebuilt page differs in size from " + page);
                }
              }
              if (shard >= 0) {
                return writeRootObject(builder, shard, headers.get(shard));
              }
              // The hole gives the object a header with its size, which differs from the recorded
              // one.
              builder.skipTo(builder.getSizeBytes() + 1);
              return writer.writeObject(builder.finishObject());
            })
        .thenRun(() -> report.repairedKeys.add(context.formatKey(objectId)));
  }

  private List<IndexEntry> rebuildPage(DamagedPage page) {
    List<IndexEntry> entries = new ArrayList<>();
    long offset = page.startOffset();
    for (IndexEntry entry :
        Stream.of(extentsByPartitionId, leavesByPartitionId)
            .flatMap(selected -> selected.getOrDefault(page.partitionId(), List.of()).stream())
            .filter(entry -> belongsToPage(entry, page))
            .sorted(Comparator.comparingLong(IndexEntry::endOffset))
            .toList()) {
      ObjectId objectId = entry.location().objectId();
      if ((survey.isUsageKnown(objectId) && survey.getUnexplainedBytes(objectId) != 0)
          || (entry instanceof PageReference && entry.startOffset() != offset)) {
        throw new CorruptDataException(
            "The references to key=" + context.formatKey(objectId) + " are ambiguous");
      }
      entries.add(entry instanceof Extent extent ? extent.clipStart(offset) : entry);
      offset = entry.endOffset();
    }
    IndexEntries.validateContiguity(entries, 0);
    if (offset != page.endOffset()
        || IndexEntries.sumDataSizeBytes(entries) != page.dataSizeBytes()) {
      throw new CorruptDataException("The extents in the bucket do not add up to " + page);
    }
    return entries;
  }

  private CompletableFuture<Void> writeRootObject(
      ObjectBuilder builder, int shard, ShardHeader header) {
    boolean rebuildsTable = survey.getDamagedShards().contains(shard);
    return (rebuildsTable
            ? CompletableFuture.completedFuture(rebuildUsageTable(shard))
            : reader.readUsageTable(header.usageTable()))
        .thenCompose(
            table -> {
              builder.skipTo(requireNonNull(header.usageTable()).position());
              BlockLocation location = builder.addBlock(BlockPayload.wrapBytes(table.payload()));
              return writer
                  .writeObject(builder.finishObject())
                  .thenCompose(
                      _ ->
                          rebuildsTable
                              ? writer
                                  .commitCommand(
                                      new HistoryCommand.ReplaceUsageTable(
                                          shard, header.generation(), location))
                                  .thenAccept(_ -> {})
                              : CompletableFuture.completedFuture(null));
            });
  }

  /**
   * Needs every page, since a count that is too low would delete live data. Each row is marked for
   * a check by the erasure job.
   */
  private UsageTable rebuildUsageTable(int shard) {
    for (DamagedPage page : survey.listDamagedPages()) {
      var _ = rebuildPage(page);
    }
    Set<ObjectId> objectIds = new TreeSet<>(survey.getReferencedIds());
    survey
        .getSnapshot()
        .objects()
        .usageChanges()
        .forEach(change -> objectIds.add(change.objectId()));
    objectIds.removeIf(
        objectId ->
            survey.isUsageKnown(objectId)
                || objectId.getShard(survey.getSnapshot().shards().size()) != shard);
    List<UsageEntry> rows = new ArrayList<>();
    for (ObjectId objectId : objectIds) {
      long liveBytes = -survey.getUnexplainedBytes(objectId);
      // The controller's changes have the whole count of an object that is not in the table yet.
      if (liveBytes != 0 && survey.getUsage(objectId).sizeBytes() > 0) {
        throw new CorruptDataException(
            "The references to key=" + context.formatKey(objectId) + " are ambiguous");
      }
      if (liveBytes != 0) {
        rows.add(
            new UsageEntry(
                objectId,
                Math.max(liveBytes + 1, sizesById.getOrDefault(objectId, 0L)),
                liveBytes,
                1));
      }
    }
    return UsageTable.EMPTY.applyChanges(rows, 1, _ -> {});
  }
}
