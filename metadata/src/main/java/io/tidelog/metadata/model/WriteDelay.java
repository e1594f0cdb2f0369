package io.tidelog.metadata.model;

import org.jspecify.annotations.Nullable;

/**
 * What a broker with Produce traffic measured since its previous heartbeat.
 *
 * @param delayMs the time for which a write waits for the log's thread and for the earlier commits.
 *     It excludes the waits for handoffs, quotas and the object store
 * @param cpuWaitPercent the part of the time in which the log's thread was runnable but had no
 *     core, or null if the kernel does not report that. It may exceed 100, because the kernel
 *     counts a wait when it ends
 * @param cpuPercent the CPU time of the process, as a percentage of its cores
 */
public record WriteDelay(int delayMs, @Nullable Integer cpuWaitPercent, int cpuPercent) {}
