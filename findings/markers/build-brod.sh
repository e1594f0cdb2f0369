#!/bin/sh
# Compiles brod for brod_reader.escript. Arguments: SOURCE_DIRECTORY OUTPUT_DIRECTORY, which becomes ERL_LIBS.
# SOURCE_DIRECTORY has the checkouts brod (4.7.2), kafka_protocol (4.3.10) and telemetry. crc32cer.erl replaces the NIF of that name.
set -eu
export ERL_LIBS=$2
for name in telemetry kafka_protocol brod; do
  mkdir -p "$2/$name/ebin"
  cp -r "$1/$name/src" "$2/$name"
  [ ! -d "$1/$name/include" ] || cp -r "$1/$name/include" "$2/$name"
  erlc -W0 -I "$2/$name/include" -o "$2/$name/ebin" "$2/$name"/src/*.erl
  sed 's/,crc32cer//' "$2/$name/src/$name.app.src" >"$2/$name/ebin/$name.app"
done
erlc -o "$2/kafka_protocol/ebin" "$(dirname "$0")/crc32cer.erl"
