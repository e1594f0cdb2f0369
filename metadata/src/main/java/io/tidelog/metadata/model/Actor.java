package io.tidelog.metadata.model;

/**
 * Who has requested a change, or has failed to log in.
 *
 * @param address the IP address, or empty for that of the connection to the controller
 * @param clientId as the client has stated it, or empty
 */
public record Actor(String principal, String address, String clientId) {
  /** A broker that acts by itself, or a program that names no actor. */
  public static final Actor NODE = new Actor("Node", "", "");

  /**
   * Returns the user of a command. The cluster verifies only that it has {@code cluster.secret}.
   */
  public static Actor forCommandLine(String userName) {
    return new Actor("Cli:" + userName, "", "");
  }
}
