package io.tidelog.log;

import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.common.Scheduler;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.api.History;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.concurrent.Executor;

/**
 * Everything that the log takes from outside.
 *
 * @param lock held by {@code scheduler} during each task
 * @param worker runs CPU-heavy tasks that touch no shared state
 */
public record LogDependencies(
    int brokerId,
    Settings settings,
    Object lock,
    Scheduler scheduler,
    Executor worker,
    VolumeHost volumeHost,
    ControllerClient controller,
    PeerClient peers,
    History history) {}
