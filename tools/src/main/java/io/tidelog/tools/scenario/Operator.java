package io.tidelog.tools.scenario;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.TopicView;
import io.tidelog.metadata.protocol.TopicCommand;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the timetable while it samples the cluster. It starts, freezes and kills processes only
 * in a local cluster; for a remote one, it prints those steps when they are due.
 */
final class Operator {
  /** An entry of the timetable. {@code action} is null if the owner of the machines must act. */
  private record Step(
      int second, String description, @Nullable Runnable action, boolean runsInBackground) {
    Step(int second, String description, @Nullable Runnable action) {
      this(second, description, action, false);
    }
  }

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);

  private final Plan plan;
  private final Settings settings;
  private final @Nullable LocalCluster localCluster;
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private volatile List<Long> pinnedPartitionIds = List.of();

  Operator(Plan plan, Settings settings, @Nullable LocalCluster localCluster) {
    this.plan = plan;
    this.settings = settings;
    this.localCluster = localCluster;
  }

  /** Returns one line per step. */
  List<String> formatTimetable() {
    return listSteps(() -> -1).stream().map(this::formatStep).toList();
  }

  /** Returns at the end of the timetable, once every step has finished. */
  ClusterRecording runTimetable() {
    try (var sampler = new ClusterSampler(settings, localCluster)) {
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (Step step : listSteps(sampler::getLeaderId)) {
          sleepUntil(plan.getTime(step.second()));
          System.err.println(">>> " + formatStep(step));
          runStep(step, executor);
        }
        sleepUntil(plan.getTime(Phase.END.getStartSecond()));
      }
      return new ClusterRecording(
          plan, sampler.getSamples(), sampler.getEvents(), List.copyOf(failures));
    }
  }

  private static void sleepUntil(Instant time) {
    Duration delay = Duration.between(Instant.now(), time);
    if (delay.isPositive()) {
      Polling.sleepFor(delay);
    }
  }

  private List<Step> listSteps(IntSupplier leaderIdSupplier) {
    int failingId = plan.getFailingBrokerId();
    int frozenId = plan.getFrozenBrokerId();
    List<Integer> drainingIds = plan.listDrainingBrokerIds();
    List<Integer> remainingIds =
        plan.listAddedBrokerIds().stream()
            .filter(id -> id != failingId && !drainingIds.contains(id))
            .toList();
    Stream<Step> resizeSteps =
        plan.usesAutoscaler()
            ? Stream.empty()
            : Stream.of(
                createMachineStep(
                    Phase.GROWTH.getStartSecond(),
                    "start brokers " + formatRange(plan.listAddedBrokerIds()),
                    cluster -> cluster.scaleBrokers(plan.peakBrokerCount())),
                createDrainStep(Plan.SHRINK_SECOND, remainingIds));
    Stream<Step> faultSteps =
        Stream.of(
            new Step(
                Phase.BACKLOG.getStartSecond(),
                "assign %d partitions to broker %d"
                    .formatted(plan.getFailingPartitionCount(), failingId),
                this::pinPartitions),
            new Step(
                Plan.ISOLATION_SECOND,
                "cut broker " + failingId + " off from the object store",
                null),
            createDrainStep(Phase.POWER_LOSS.getStartSecond(), drainingIds),
            createMachineStep(
                Plan.POWER_LOSS_SECOND,
                "cut the power of broker " + failingId,
                cluster -> cluster.getNode(Role.BROKER, failingId).killProcess()),
            new Step(
                Phase.FREEZE.getStartSecond() - 10,
                "cancel the assignments to broker " + failingId,
                () -> reassignPartitions(Broker.NO_BROKER)),
            createMachineStep(
                Phase.FREEZE.getStartSecond(),
                "freeze broker " + frozenId,
                cluster -> cluster.getNode(Role.BROKER, frozenId).pauseProcess()),
            createMachineStep(
                Plan.RESUME_SECOND,
                "resume broker " + frozenId,
                cluster -> cluster.getNode(Role.BROKER, frozenId).resumeProcess()),
            createMachineStep(
                Phase.CONTROLLER_LOSS.getStartSecond(),
                "kill the controller leader",
                cluster ->
                    cluster.getNode(Role.CONTROLLER, leaderIdSupplier.getAsInt()).killProcess()));
    return Stream.concat(resizeSteps, faultSteps)
        .sorted(Comparator.comparingInt(Step::second))
        .toList();
  }

  private Step createDrainStep(int second, List<Integer> brokerIds) {
    return new Step(
        second, "drain brokers " + formatRange(brokerIds), () -> drainBrokers(brokerIds), true);
  }

  private Step createMachineStep(int second, String description, Consumer<LocalCluster> action) {
    LocalCluster cluster = localCluster;
    return new Step(second, description, cluster == null ? null : () -> action.accept(cluster));
  }

  private String formatStep(Step step) {
    return "%4d s  %-8s  %s"
        .formatted(
            plan.scaleSeconds(step.second()),
            step.action() == null ? "external" : "built in",
            step.description());
  }

  /** A step that is late delays the following ones, which depend on it. Drains overlap them. */
  private void runStep(Step step, ExecutorService executor) {
    if (step.runsInBackground()) {
      executor.execute(() -> runAction(step));
    } else {
      runAction(step);
    }
  }

  private void runAction(Step step) {
    try {
      if (step.action() != null) {
        step.action().run();
      }
    } catch (RuntimeException e) {
      failures.add("Step '" + step.description() + "' failed: " + e.getMessage());
    }
  }

  private void drainBrokers(List<Integer> brokerIds) {
    try (var admin = new ClusterAdmin(settings)) {
      admin.drainBrokers(brokerIds, DRAIN_TIMEOUT, _ -> {}, false, () -> {});
    }
  }

  /**
   * Keeps the failing broker's partitions on it, and adds one partition of each of the stock
   * clients' and the least popular topics, so that its byte rate stays near that of the other
   * brokers.
   */
  private void pinPartitions() {
    try (var admin = new ClusterAdmin(settings)) {
      ClusterView view = admin.fetchView();
      List<TopicView> topics =
          view.streamVisibleTopics()
              .filter(topic -> topic.topic().name().startsWith(Loads.TOPIC_PREFIX))
              .sorted(
                  Comparator.comparing(
                          (TopicView topic) ->
                              topic
                                  .topic()
                                  .name()
                                  .startsWith(Loads.TOPIC_PREFIX + ScenarioRole.LIGHT))
                      .thenComparing(topic -> topic.topic().name(), Comparator.reverseOrder()))
              .toList();
      Stream<Partition> ownedPartitions =
          topics.stream()
              .flatMap(topic -> topic.partitions().stream())
              .filter(partition -> view.getLeaderId(partition) == plan.getFailingBrokerId());
      Stream<Partition> addedPartitions =
          IntStream.range(0, plan.partitionCount() / topics.size())
              .boxed()
              .flatMap(
                  index ->
                      topics.stream()
                          .limit(Math.ceilDiv(topics.size(), 2))
                          .filter(topic -> index < topic.partitions().size())
                          .map(topic -> topic.partitions().get(index)));
      pinnedPartitionIds =
          Stream.concat(ownedPartitions, addedPartitions)
              .map(Partition::partitionId)
              .distinct()
              .limit(plan.getFailingPartitionCount())
              .toList();
    }
    reassignPartitions(plan.getFailingBrokerId());
  }

  private void reassignPartitions(int brokerId) {
    try (var admin = new ClusterAdmin(settings)) {
      admin.submitCommand(
          new TopicCommand.ReassignPartitions(
              pinnedPartitionIds.stream()
                  .collect(Collectors.toMap(partitionId -> partitionId, _ -> brokerId))));
    }
  }

  private static String formatRange(List<Integer> ids) {
    return ids.size() == 1 ? ids.getFirst().toString() : ids.getFirst() + " to " + ids.getLast();
  }
}
