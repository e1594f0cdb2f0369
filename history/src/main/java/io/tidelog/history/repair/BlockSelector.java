package io.tidelog.history.repair;

import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.ObjectId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which of the blocks in the footers the damaged pages referred to. The bucket also has
 * obsolete copies of the same offsets, but an object's live bytes must equal the size of its
 * referenced blocks.
 */
final class BlockSelector {
  record Candidate(long partitionId, IndexEntry entry) {
    ObjectId getObjectId() {
      return entry.location().objectId();
    }

    int getSizeBytes() {
      return entry.location().sizeBytes();
    }
  }

  private final IndexSurvey survey;
  private final List<Candidate> undecided;
  private final Map<Long, TreeMap<Long, Candidate>> selectedByPartitionAndEnd = new TreeMap<>();

  /** Where the counts allow several copies, the first in {@code preference} is selected. */
  BlockSelector(IndexSurvey survey, List<Candidate> candidates, Comparator<ObjectId> preference) {
    this.survey = survey;
    undecided = new ArrayList<>(candidates);
    undecided.sort(Comparator.comparing(Candidate::getObjectId, preference));
  }

  /** Returns the selected blocks, and adds their references to the survey. */
  List<Candidate> selectBlocks() {
    while (removeImpossibleBlocks()) {
      List<Candidate> forced =
          groupUndecided(Candidate::getObjectId)
              .filter(this::explainsObject)
              .flatMap(List::stream)
              .toList();
      List<Candidate> chosen =
          forced.isEmpty()
              ? groupUndecided(Candidate::partitionId).flatMap(this::findSoleCopies).toList()
              : forced;
      (chosen.isEmpty() ? List.of(guessBlock()) : chosen).forEach(this::selectBlock);
    }
    return selectedByPartitionAndEnd.values().stream()
        .flatMap(blocks -> blocks.values().stream())
        .toList();
  }

  /** Returns whether a block remains. Two referenced blocks never end at the same offset. */
  private boolean removeImpossibleBlocks() {
    undecided.removeIf(
        block ->
            getSelected(block).containsKey(block.entry.endOffset())
                || (survey.isUsageKnown(block.getObjectId())
                    ? survey.getUnexplainedBytes(block.getObjectId()) < block.getSizeBytes()
                    : isEndCovered(block)));
    return !undecided.isEmpty();
  }

  private Stream<List<Candidate>> groupUndecided(Function<Candidate, Object> classifier) {
    return undecided.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream();
  }

  private boolean explainsObject(List<Candidate> blocks) {
    ObjectId objectId = blocks.getFirst().getObjectId();
    return survey.isUsageKnown(objectId)
        && blocks.stream().mapToLong(Candidate::getSizeBytes).sum()
            <= survey.getUnexplainedBytes(objectId);
  }

  /** Returns those of one partition's blocks whose last offset no other block has. */
  private Stream<Candidate> findSoleCopies(List<Candidate> blocks) {
    List<Candidate> sorted =
        blocks.stream().sorted(Comparator.comparingLong(block -> block.entry.endOffset())).toList();
    List<Candidate> soleCopies = new ArrayList<>();
    long laterStartOffset = Long.MAX_VALUE;
    for (int index = sorted.size() - 1; index >= 0; index--) {
      Candidate block = sorted.get(index);
      long endOffset = block.entry.endOffset();
      if (endOffset <= laterStartOffset
          && (index == 0 || sorted.get(index - 1).entry.endOffset() < endOffset)
          && !isEndCovered(block)) {
        soleCopies.add(block);
      }
      laterStartOffset = Math.min(laterStartOffset, block.entry.startOffset());
    }
    return soleCopies.stream();
  }

  /** Prefers new offsets, then a counted object. The caller checks the result. */
  private Candidate guessBlock() {
    return Collections.min(
        undecided,
        Comparator.comparing(this::isEndCovered)
            .thenComparing(block -> !survey.isUsageKnown(block.getObjectId())));
  }

  private boolean isEndCovered(Candidate block) {
    Map.Entry<Long, Candidate> next = getSelected(block).ceilingEntry(block.entry.endOffset());
    return next != null && next.getValue().entry.startOffset() < block.entry.endOffset();
  }

  private NavigableMap<Long, Candidate> getSelected(Candidate block) {
    return selectedByPartitionAndEnd.computeIfAbsent(block.partitionId, _ -> new TreeMap<>());
  }

  private void selectBlock(Candidate block) {
    if (getSelected(block).putIfAbsent(block.entry.endOffset(), block) == null) {
      survey.addReference(block.entry.location());
    }
  }
}
