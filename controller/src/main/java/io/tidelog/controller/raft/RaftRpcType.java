package io.tidelog.controller.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Makes Ratis use {@link RaftTransport}. Ratis instantiates this class by its name. */
public final class RaftRpcType implements RpcType {
  static final String TRANSPORT_PARAMETER = "tidelog.transport";

  @Override
  public String name() {
    return RaftRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(TRANSPORT_PARAMETER, RaftTransport.class);
  }
}
