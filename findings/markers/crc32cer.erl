%% Computes CRC-32C without the NIF that kafka_protocol depends on.
-module(crc32cer).
-export([nif_d/1]).

nif_d(Data) -> lists:foldl(fun(Byte, Crc) -> shift_bits(Crc bxor Byte, 8) end, 16#FFFFFFFF, binary_to_list(Data)) bxor 16#FFFFFFFF.

shift_bits(Crc, 0) -> Crc;
shift_bits(Crc, Count) -> shift_bits((Crc bsr 1) bxor (16#82F63B78 * (Crc band 1)), Count - 1).
