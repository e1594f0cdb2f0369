package io.tidelog.broker.control;

import io.tidelog.common.settings.LogLevels;
import io.tidelog.common.settings.Settings;
import io.tidelog.log.api.Log;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;

/** Applies {@link LogLevels#LEVELS_BY_LOGGER} from each view. Confined to the log's thread. */
public final class LogLevelUpdater implements Log.Listener {
  private final DynamicSettings settings;
  private ClusterView appliedView = ClusterView.EMPTY;

  public LogLevelUpdater(Settings staticSettings) {
    settings = DynamicSettings.forBroker(staticSettings, () -> appliedView);
    applyLevels();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged component of a view keeps its identity.
  public void onViewChanged(ClusterView view) {
    boolean changed = view.entries() != appliedView.entries();
    appliedView = view;
    if (changed) {
      applyLevels();
    }
  }

  private void applyLevels() {
    LogLevels.applySetting(settings.getValue(LogLevels.LEVELS_BY_LOGGER));
  }
}
