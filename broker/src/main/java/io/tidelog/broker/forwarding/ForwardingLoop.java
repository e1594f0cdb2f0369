package io.tidelog.broker.forwarding;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.tidelog.broker.network.NetworkLoop;
import io.tidelog.rpc.RpcClient;
import java.util.Set;

/**
 * One forwarding thread. It is not paced, and runs no part of the log.
 *
 * @param networkLoop serves the client connections whose Produce and Fetch requests are forwarded
 * @param openTunnels includes those of disconnected clients, and is confined to the thread
 */
record ForwardingLoop(
    EventLoop eventLoop,
    NetworkLoop networkLoop,
    RpcClient rpcClient,
    ByteBufAllocator allocator,
    Set<Tunnel> openTunnels) {}
