#!/usr/bin/env escript
%%! +S 1
%% Prints "0 OFFSET" for each record that a brod consumer with default settings receives from partition 0.
%% Arguments: BOOTSTRAP TOPIC [MIN_BYTES].
-mode(compile).
-include_lib("brod/include/brod.hrl").

main([Bootstrap, TopicName | MinBytes]) ->
  ok = logger:remove_handler(default),
  ok = logger:add_handler(default, logger_std_h, #{config => #{type => standard_error}}),
  {ok, _} = application:ensure_all_started(brod),
  Topic = list_to_binary(TopicName),
  ok = brod:start_client(kpro:parse_endpoints(Bootstrap), client),
  ok = brod:start_consumer(client, Topic, [{begin_offset, earliest} | [{min_bytes, list_to_integer(Text)} || Text <- MinBytes]]),
  {ok, _} = brod:subscribe(client, self(), Topic, 0, []),
  print_records().

print_records() ->
  receive
    {Consumer, #kafka_message_set{messages = Messages}} ->
      io:put_chars([io_lib:format("0 ~p~n", [Offset]) || #kafka_message{offset = Offset} <- Messages]),
      brod:consume_ack(Consumer, (lists:last(Messages))#kafka_message.offset);
    Other -> io:format(standard_error, "~p~n", [Other])
  end,
  print_records().
