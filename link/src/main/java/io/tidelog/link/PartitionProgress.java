package io.tidelog.link;

/**
 * What the owner of a partition with a {@code TopicLink} knows of its copy.
 *
 * @param endOffset the confirmed end
 * @param sourceEndOffset the highest end that the source has reported to this owner, or -1
 * @param hasOpenTransaction whether the last stable offset is below {@code endOffset}
 * @param relayIdleMs 0 while a relayed write awaits the source's response. Otherwise at least 1:
 *     the time since the last one has ended, or since this broker became the owner. Once it is
 *     positive in a DRAINING topic, the source has acknowledged every write that any owner has
 *     acknowledged or will acknowledge as relayed
 * @param error why the copy does not advance at present, or empty
 */
public record PartitionProgress(
    long partitionId,
    long endOffset,
    long sourceEndOffset,
    boolean hasOpenTransaction,
    long relayIdleMs,
    String error) {}
