import java.io.*;
import java.lang.reflect.*;
import java.nio.file.*;
import java.util.*;
import org.apache.kafka.common.utils.internals.Exit;

/** Runs each line of a file as "CLASS ARGUMENT..." of org.apache.kafka.tools in one JVM. Arguments: FILE BOOTSTRAP DIRECTORY. */
public class ToolRunner {
  public static void main(String[] arguments) throws Exception {
    System.setErr(System.out);
    Exit.setExitProcedure((code, message) -> { throw new Error("exit=" + code); });
    for (String line : Files.readAllLines(Path.of(arguments[0]))) {
      System.out.println("$ " + line);
      String[] parts = line.split(" < ");
      var words = new ArrayList<>(List.of(parts[0].replace("DIRECTORY", arguments[2]).replace("BOOTSTRAP", arguments[1]).split(" ")));
      String className = words.removeFirst();
      switch (className) {
        case "sleep" -> Thread.sleep(Long.parseLong(words.get(0)) * 1000);
        case "write" -> Files.writeString(Path.of(words.get(0)), parts[1].replace("\\n", "\n"));
        default -> {
          if (!line.contains("BOOTSTRAP")) words.addAll(0, List.of("--bootstrap-server", arguments[1]));
          System.setIn(new ByteArrayInputStream(parts.length > 1 ? parts[1].replace("\\n", "\n").getBytes() : new byte[0]));
          var thread = Thread.ofPlatform().daemon().start(() -> {
            try {
              Class.forName("org.apache.kafka.tools." + className).getMethod("main", String[].class).invoke(null, (Object) words.toArray(String[]::new));
            } catch (ReflectiveOperationException e) {
              System.out.println(e.getCause() == null ? e : e.getCause());
            }
          });
          if (!thread.join(java.time.Duration.ofSeconds(25))) {
            System.out.println("TIMEOUT");
            thread.interrupt();
          }
        }
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
