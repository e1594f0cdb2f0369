package io.tidelog.history.repair;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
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
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds damaged or missing index pages and usage tables from the footers of the other objects.
 * It writes a page only if it has the recorded offsets, data size and encoded size, and the
 * reference counts of its objects then add up. The page keeps its location, so the cluster may keep
 * running. Its steps run one after another.
 */
public final class IndexRepair {
  /** The keys of the rewritten objects, and why any other could not be rebuilt. */
  public record Report(List<String> repairedKeys, List<String> problems) {}

  /** An object's new content, and the commands to commit once it is stored. */
  private record Replacement(ObjectContent content, List<HistoryCommand> commands) {}

  /**
   * How one pass resolves ambiguities.
   *
   * @param preference orders the copies of the same offsets
   * @param mayHaveObsoleteLeaves selects the roots whose candidate leaves are compared with the
   *     data objects
   */
  private record Strategy(
      Comparator<ObjectId> preference, Predicate<IndexRoot> mayHaveObsoleteLeaves) {}

  /**
   * After a merge the later copy is the live one, and after a repeated upload the earlier one. Key
   * compaction leaves obsolete leaves, also in a topic that is no longer compacted.
   */
  private static final List<Strategy> STRATEGIES =
      Stream.<Predicate<IndexRoot>>of(root -> root.cleanerState() != null, _ -> false, _ -> true)
          .flatMap(
              roots ->
                  Stream.of(
                      new Strategy(Comparator.reverseOrder(), roots),
                      new Strategy(Comparator.naturalOrder(), roots)))
          .toList();

  private static final String PURPOSE = "repair";
  private static final int MAX_PUT_ATTEMPT_COUNT = 5;

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final ObjectWriter writer;
  private final IndexSurvey survey;
  private final Strategy strategy;
  private final Report report = new Report(new ArrayList<>(), new ArrayList<>());

  /** The objects that may have a block of a damaged page, or a row of a damaged table. */
  private final Map<ObjectId, Long> sizesById = new ConcurrentSkipListMap<>();

  private final Queue<Candidate> candidates = new ConcurrentLinkedQueue<>();
  private final Map<Long, List<IndexEntry>> extentsByPartitionId = new HashMap<>();
  private final Map<Long, List<IndexEntry>> leavesByPartitionId = new HashMap<>();

  private IndexRepair(
      HistoryContext context, ObjectStore store, HistorySnapshot snapshot, Strategy strategy) {
    this.strategy = strategy;
    this.context = context;
    this.store = store;
    reader = new BlockReader(context, store, PURPOSE);
    writer =
        new ObjectWriter(
            context, store, PURPOSE, attemptCount -> attemptCount < MAX_PUT_ATTEMPT_COUNT);
    survey = new IndexSurvey(context, reader, snapshot);
  }

  public static CompletableFuture<Report> repairIndex(HistoryContext context, ObjectStore store) {
    var total = new Report(new ArrayList<>(), new ArrayList<>());
    Iterator<Strategy> strategies = STRATEGIES.iterator();
    return AsyncLoops.repeatWhile(
            context.executor(),
            () ->
                context
                    .controller()
                    .runQuery(new HistoryQuery.DescribeHistory())
                    .thenCompose(
                        snapshot ->
                            new IndexRepair(context, store, snapshot, strategies.next())
                                .runRepair())
                    .thenApply(
                        pass -> {
                          total.repairedKeys.addAll(pass.repairedKeys);
                          total.problems.clear();
                          total.problems.addAll(pass.problems);
                          return !pass.problems.isEmpty() && strategies.hasNext();
                        }))
        .thenApply(_ -> total);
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
        .thenCompose(_ -> selectLeaves())
        .thenApply(_ -> selectBlocks(block -> block.entry() instanceof Extent))
        .thenCompose(
            _ -> AsyncLoops.runForEach(executor, listDamagedObjects(), this::confirmDamage))
        // A page that is rebuilt only in memory would put wrong counts into a usage table.
        .thenCompose(
            _ ->
                AsyncLoops.runForEach(
                    executor,
                    report.problems.isEmpty() ? listDamagedObjects() : List.of(),
                    this::rebuildObject))
        .thenApply(_ -> report);
  }

  /** Selects and reads the leaf pages of the damaged roots. */
  private CompletableFuture<Void> selectLeaves() {
    Set<Long> comparedIds =
        survey.getSnapshot().partitions().stream()
            .filter(
                history ->
                    history.root() != null && strategy.mayHaveObsoleteLeaves.test(history.root()))
            .map(PartitionHistory::partitionId)
            .collect(Collectors.toCollection(HashSet::new));
    comparedIds.retainAll(
        survey.listDamagedPages().stream()
            .filter(DamagedPage::root)
            .map(DamagedPage::partitionId)
            .collect(Collectors.toSet()));
    return readLeaves(partitionId -> !comparedIds.contains(partitionId))
        .thenCompose(_ -> removeObsoleteLeaves(comparedIds))
        .thenCompose(_ -> readLeaves(comparedIds::contains));
  }

  private CompletableFuture<Void> readLeaves(LongPredicate partitionFilter) {
    return AsyncLoops.runInParallel(
        context.executor(),
        selectBlocks(
            block ->
                block.entry() instanceof PageReference
                    && partitionFilter.test(block.partitionId())),
        leaf -> survey.readLeaf(leaf.partitionId(), leaf.entry()));
  }

  /**
   * Selects the partitions' extents from the data objects alone, and removes each candidate leaf
   * that lists another one. A root can list extents itself, so even the only leaf of some offsets
   * may be obsolete.
   */
  private CompletableFuture<Void> removeObsoleteLeaves(Set<Long> partitionIds) {
    List<Candidate> leaves =
        candidates.stream()
            .filter(
                block ->
                    block.entry() instanceof PageReference
                        && partitionIds.contains(block.partitionId()))
            .toList();
    if (leaves.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    Set<BlockLocation> liveExtents =
        selectBlocks(block -> block.entry() instanceof Extent).stream()
            .map(block -> block.entry().location())
            .collect(Collectors.toSet());
    liveExtents.forEach(survey::removeReference);
    extentsByPartitionId.clear();
    Set<Candidate> obsoleteLeaves = ConcurrentHashMap.newKeySet();
    return AsyncLoops.runInParallel(
            context.executor(),
            leaves,
            leaf ->
                ReadFailures.handleDamage(
                    reader
                        .readPages(List.of(leaf.entry().location()))
                        .thenAccept(
                            pages -> {
                              if (IndexCodec.decodeExtents(pages.getFirst()).stream()
                                  .anyMatch(extent -> !liveExtents.contains(extent.location()))) {
                                obsoleteLeaves.add(leaf);
                              }
                            }),
                    _ -> {}))
        .thenRun(() -> candidates.removeAll(obsoleteLeaves));
  }

  /** Reports a problem unless a listing or the object's content confirms its failed reads. */
  private CompletableFuture<Void> confirmDamage(ObjectId objectId) {
    return ReadFailures.handleDamage(
        StoredIndexObject.loadObject(store, context.formatKey(objectId), objectId)
            .thenAccept(
                stored -> {
                  if (stored.isPresent()
                      && listDamagedBlocks()
                          .anyMatch(
                              block ->
                                  block.objectId().equals(objectId)
                                      && stored.get().hasIntactBlock(block))) {
                    addProblem(
                        objectId, "The reads of an intact block failed. Run the repair again");
                  }
                }),
        failure -> addProblem(objectId, "It is listed, but unreadable: " + failure.getMessage()));
  }

  private void addProblem(ObjectId objectId, @Nullable String cause) {
    report.problems.add("Cannot rebuild key=" + context.formatKey(objectId) + ": " + cause);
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
                  return reader.readFooter(objectId, sizeBytes, layout);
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

  private List<Candidate> selectBlocks(Predicate<Candidate> filter) {
    Map<Long, List<DamagedPage>> pagesByPartitionId =
        survey.listDamagedPages().stream().collect(Collectors.groupingBy(DamagedPage::partitionId));
    List<Candidate> selected =
        new BlockSelector(
                survey,
                candidates.stream()
                    .filter(
                        block ->
                            filter.test(block)
                                && pagesByPartitionId
                                    .getOrDefault(block.partitionId(), List.of())
                                    .stream()
                                    .anyMatch(page -> belongsToPage(block.entry(), page)))
                    .toList(),
                strategy.preference)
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

  private Stream<BlockLocation> listDamagedBlocks() {
    return Stream.concat(
        survey.listDamagedPages().stream().map(DamagedPage::location),
        survey.getDamagedShards().stream()
            .map(shard -> requireNonNull(survey.getSnapshot().shards().get(shard).usageTable())));
  }

  private List<ObjectId> listDamagedObjects() {
    return listDamagedBlocks().map(BlockLocation::objectId).distinct().sorted().toList();
  }

  /** Reports an object that cannot be rebuilt as a problem. A failed write fails the repair. */
  private CompletableFuture<Void> rebuildObject(ObjectId objectId) {
    String key = context.formatKey(objectId);
    return StoredIndexObject.loadObject(store, key, objectId)
        .thenComposeAsync(
            stored -> {
              Replacement replacement;
              try {
                replacement =
                    buildReplacement(
                        objectId,
                        stored.orElseGet(() -> new StoredIndexObject(objectId, new byte[0])));
              } catch (CorruptDataException e) {
                addProblem(objectId, e.getMessage());
                return CompletableFuture.completedFuture(null);
              }
              return (stored.isPresent()
                      ? writer.overwriteObject(replacement.content)
                      : writer.restoreObject(replacement.content))
                  .thenCompose(
                      _ ->
                          AsyncLoops.runForEach(
                              context.executor(), replacement.commands, writer::commitCommand))
                  .thenRun(() -> report.repairedKeys.add(key));
            },
            context.executor());
  }

  private Replacement buildReplacement(ObjectId objectId, StoredIndexObject stored) {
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
    ObjectFooter.Kind kind =
        shard >= 0
            ? ObjectFooter.Kind.ROOT_PAGES
            : pages.getFirst().root()
                ? ObjectFooter.Kind.PARTITION_ROOT
                : ObjectFooter.Kind.LEAF_PAGES;
    var builder = new ObjectBuilder(objectId, kind);
    for (IndexSurvey.Page page : pages) {
      DamagedPage damage = damaged.get(page.location());
      if (kind == ObjectFooter.Kind.LEAF_PAGES) {
        // The survey does not reach the leaves of a root that cannot be rebuilt.
        stored.copyRange(builder, page.location().position());
      }
      builder.skipTo(page.location().position());
      var _ =
          builder.addPage(
              page.partitionId(),
              damage == null
                  ? requireSize(
                      IndexCodec.decodeEntries(stored.readPayload(page.location())),
                      page.location())
                  : rebuildPage(damage));
    }
    if (shard >= 0) {
      return addUsageTable(builder, shard, stored);
    }
    if (kind == ObjectFooter.Kind.LEAF_PAGES) {
      stored.copyRange(builder, Integer.MAX_VALUE);
    }
    // The hole gives the object a header with its size, which differs from the recorded one.
    builder.skipTo(builder.getSizeBytes() + 1);
    return new Replacement(builder.finishObject(), List.of());
  }

  private static List<IndexEntry> requireSize(List<IndexEntry> entries, BlockLocation location) {
    if (IndexCodec.encodeEntries(entries).length != location.getPayloadSizeBytes()) {
      throw new CorruptDataException("The rebuilt page differs in size from " + location);
    }
    return entries;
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
    return requireSize(entries, page.location());
  }

  private Replacement addUsageTable(ObjectBuilder builder, int shard, StoredIndexObject stored) {
    ShardHeader header = survey.getSnapshot().shards().get(shard);
    BlockLocation recorded = requireNonNull(header.usageTable());
    boolean rebuildsTable = survey.getDamagedShards().contains(shard);
    builder.skipTo(recorded.position());
    BlockLocation location =
        builder.addBlock(
            BlockPayload.wrapBytes(
                rebuildsTable ? rebuildUsageTable(shard).payload() : stored.readPayload(recorded)));
    return new Replacement(
        builder.finishObject(),
        rebuildsTable
            ? List.of(new HistoryCommand.ReplaceUsageTable(shard, header.generation(), location))
            : List.of());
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
