package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import io.tidelog.wal.GroupCommitter;
import java.nio.file.Files;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Throws an error into an append of a broker process, through the JVM's debug interface. */
class AppendFailureTest {
  private static final String JVM_OPTIONS =
      "-XX:TieredStopAtLevel=1 -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0";
  private static final Pattern DEBUG_PORT = Pattern.compile("dt_socket at address: (\\d+)");

  @Test
  void haltsTheBrokerAndLosesNoAcknowledgedRecord() throws Exception {
    try (var fixture = new FailoverFixture(2, Map.of("broker-1/jvm.options", JVM_OPTIONS))) {
      fixture.restoreBrokers();
      LocalNode broker = fixture.getBroker(1);
      VerifiedTopic topic = fixture.createTopic("telemetry", 2, 1);

      try (var _ = topic.startLoad(FailoverFixture.SEND_INTERVAL)) {
        FailoverFixture.waitForProgress(topic);
        throwInNextAppend(attachDebugger(broker));
        TestCluster.waitUntil("the broker has halted", () -> !broker.isRunning());
        FailoverFixture.waitForProgress(topic);
      }

      String log = Files.readString(broker.getLogFile());
      assertTrue(log.contains("Halting after an unexpected error"), log);
      topic.verifyRecords();
    }
  }

  private static VirtualMachine attachDebugger(LocalNode broker) throws Exception {
    var connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    var port = DEBUG_PORT.matcher(Files.readString(broker.getLogFile())).results().findFirst();
    var arguments = connector.defaultArguments();
    arguments.get("hostname").setValue("127.0.0.1");
    arguments.get("port").setValue(port.orElseThrow().group(1));
    return connector.attach(arguments);
  }

  private static void throwInNextAppend(VirtualMachine jvm) throws Exception {
    var committerType = jvm.classesByName(GroupCommitter.class.getName()).getFirst();
    var location = committerType.methodsByName("allocateEntry").getFirst().location();
    var breakpoint = jvm.eventRequestManager().createBreakpointRequest(location);
    breakpoint.addCountFilter(1);
    breakpoint.enable();
    var event =
        (BreakpointEvent) jvm.eventQueue().remove(TestCluster.TIMEOUT.toMillis()).iterator().next();
    // The JVM preallocates instances of this error.
    var errorType = jvm.classesByName(OutOfMemoryError.class.getName()).getFirst();
    event.thread().stop(errorType.instances(1).getFirst());
    try {
      jvm.resume();
    } catch (VMDisconnectedException _) {
      // The broker halted before it answered.
    }
  }
}
