#!/usr/bin/env escript
%%! +S 1 +sbwt none
%% Starts a brod client every 7 s, and prints "CLIENT TOPIC PARTITION OFFSET" for each record. Arguments: BOOTSTRAP CLIENT_COUNT.
-mode(compile).
-compile(nowarn_deprecated_catch).
-include_lib("brod/include/brod.hrl").

main([Bootstrap, ClientCount]) ->
  ok = logger:remove_handler(default),
  ok = logger:add_handler(default, logger_std_h, #{config => #{type => standard_error}}),
  {ok, _} = application:ensure_all_started(brod),
  Variants = {{"default", []}, {"throttled", []}, {"short", [{max_wait_time, 20}]}, {"shared", [{share_leader_conn, true}]},
              {"small", [{max_bytes, 50000}]}},
  lists:foreach(fun(Index) ->
    {Name, Options} = element(Index rem tuple_size(Variants) + 1, Variants),
    Client = list_to_atom("brod-" ++ Name ++ "-" ++ integer_to_list(Index)),
    ok = brod:start_client(kpro:parse_endpoints(Bootstrap), Client),
    [spawn(fun() -> subscribe_partition(Client, Topic, Partition, Options, 0) end)
     || Topic <- [<<"plain">>, <<"transactional">>, <<"compacted">>], Partition <- [0, 1]],
    timer:sleep(7000)
  end, lists:seq(0, list_to_integer(ClientCount) - 1)),
  timer:sleep(infinity).

%% As brod's own subscribers do, this resumes after the last delivered record if the consumer process exits.
subscribe_partition(Client, Topic, Partition, Options, Offset) ->
  catch brod:start_consumer(Client, Topic, Options),
  case catch brod:subscribe(Client, self(), Topic, Partition, [{begin_offset, Offset}]) of
    {ok, Consumer} ->
      monitor(process, Consumer),
      subscribe_partition(Client, Topic, Partition, Options, print_records(Client, Topic, Partition, Offset));
    _ ->
      timer:sleep(1000),
      subscribe_partition(Client, Topic, Partition, Options, Offset)
  end.

print_records(Client, Topic, Partition, NextOffset) ->
  receive
    {Consumer, #kafka_message_set{messages = Messages}} ->
      io:put_chars([io_lib:format("~s ~s ~p ~p~n", [Client, Topic, Partition, Offset]) || #kafka_message{offset = Offset} <- Messages]),
      LastOffset = (lists:last(Messages))#kafka_message.offset,
      brod:consume_ack(Consumer, LastOffset),
      print_records(Client, Topic, Partition, LastOffset + 1);
    {'DOWN', _, _, _, _} -> NextOffset;
    Other ->
      io:format(standard_error, "~p~n", [Other]),
      print_records(Client, Topic, Partition, NextOffset)
  end.
