package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidelog.common.codec.RecordCodec;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Applies the same log to this code and to the previous release, which {@code .ci/run} builds. A
 * command that throws there was rolled back, so it must not take effect when this code replays it.
 */
class ReleaseReplayTest {
  private static final Path BUILDS_DIRECTORY = Path.of("../.tools/rolling-release/.tools/builds");
  private static final RecordCodec<Command> COMMAND_CODEC = RecordCodec.of(Command.class);
  private static final int SEED_COUNT = Integer.getInteger("replay.seed.count", 10);
  private static final int COMMAND_COUNT = 2000;
  private static final String ROLLED_BACK = "rolled back";

  private final Map<String, Integer> countsByOutcome = new TreeMap<>();

  @Test
  void everyCommandHasTheResultAndEffectThatItHadInThePreviousRelease() throws Exception {
    assumeTrue(Files.isDirectory(BUILDS_DIRECTORY), "Run .ci/run in a clone with the release");
    try (var loader =
        new URLClassLoader(new URL[] {findReleaseJar()}, ClassLoader.getPlatformClassLoader())) {
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        replayLog(loader, seed);
      }
    }
    System.out.println("Outcomes: " + countsByOutcome);
    assertTrue(countsByOutcome.getOrDefault("OK", 0) > 100 * SEED_COUNT, countsByOutcome::toString);
    assertTrue(countsByOutcome.getOrDefault("INVALID", 0) > SEED_COUNT, countsByOutcome::toString);
  }

  private void replayLog(ClassLoader loader, int seed) throws Exception {
    Class<?> stateClass = loader.loadClass(ClusterState.class.getName());
    Class<?> commandClass = loader.loadClass(Command.class.getName());
    Class<?> codecClass = loader.loadClass(RecordCodec.class.getName());
    Object codec = codecClass.getMethod("of", Class.class).invoke(null, commandClass);
    var decodeValue = codecClass.getMethod("decodeValue", byte[].class);
    var encodeValue = codecClass.getMethod("encodeValue", Object.class);
    var applyCommand = stateClass.getMethod("applyCommand", long.class, commandClass);
    var loadSnapshot = stateClass.getMethod("loadSnapshot", InputStream.class);
    var encodeSnapshot = stateClass.getMethod("encodeSnapshot");
    Object release = stateClass.getConstructor().newInstance();
    Object copy = stateClass.getConstructor().newInstance();

    var random = new SplittableRandom(seed);
    var fixture = new StateFixture();
    var generator = new CommandGenerator(fixture, random);
    var mutator = new CommandMutator(random);
    for (int brokerId = 0; brokerId < CommandGenerator.BROKER_COUNT; brokerId++) {
      fixture.startBroker(brokerId);
    }
    byte[] snapshot = fixture.state.encodeSnapshot();
    loadSnapshot.invoke(release, new ByteArrayInputStream(snapshot));
    for (int index = 0; index < COMMAND_COUNT; index++) {
      Object releaseCommand;
      try {
        Command generated =
            switch (random.nextInt(4)) {
              case 0 -> mutator.createCommand();
              case 1 -> mutator.mutateCommand(generator.generateCommand());
              default -> generator.generateCommand();
            };
        releaseCommand = decodeValue.invoke(codec, COMMAND_CODEC.encodeValue(generated));
      } catch (InvocationTargetException | IllegalArgumentException _) {
        // The release cannot have stored this command.
        continue;
      }
      Command command =
          COMMAND_CODEC.decodeValue((byte[]) encodeValue.invoke(codec, releaseCommand));
      long version = fixture.state.getVersion() + 1;
      Object expectedResult;
      try {
        expectedResult = applyCommand.invoke(release, version, releaseCommand);
      } catch (InvocationTargetException _) {
        expectedResult = ROLLED_BACK;
        loadSnapshot.invoke(release, new ByteArrayInputStream(snapshot));
      }
      Object result;
      try {
        result = fixture.submitCommand(command);
      } catch (RuntimeException _) {
        result = ROLLED_BACK;
        fixture.state.loadSnapshot(new ByteArrayInputStream(snapshot));
      }
      assertEquals(
          expectedResult.toString(), result.toString(), () -> "seed=" + seed + ", " + command);
      countsByOutcome.merge(
          result instanceof CommandResult applied
              ? applied.status().name()
              : ROLLED_BACK + " " + command.getClass().getSimpleName(),
          1,
          Integer::sum);

      // The release drops the components that it does not know.
      snapshot = fixture.state.encodeSnapshot();
      loadSnapshot.invoke(copy, new ByteArrayInputStream(snapshot));
      assertArrayEquals(
          (byte[]) encodeSnapshot.invoke(release),
          (byte[]) encodeSnapshot.invoke(copy),
          () -> "seed=" + seed + ", " + command);
    }
  }

  /** Its manifest lists the other jars. */
  private static URL findReleaseJar() throws IOException {
    try (Stream<Path> files = Files.walk(BUILDS_DIRECTORY, 2)) {
      return files
          .filter(file -> file.endsWith("tidelog.jar"))
          .findAny()
          .orElseThrow()
          .toUri()
          .toURL();
    }
  }
}
