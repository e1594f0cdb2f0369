# Build from the root of the unpacked archive: docker build -f deploy/Dockerfile -t tidelog:0.5.0 .
FROM eclipse-temurin:25-jre
RUN apt-get update && apt-get install -y --no-install-recommends librbd1 && rm -rf /var/lib/apt/lists/*
COPY tidelog /opt/tidelog/tidelog
COPY lib /opt/tidelog/lib
RUN ln -s /opt/tidelog/tidelog /usr/local/bin/tidelog && tidelog optimize \
    && install -d -o 10001 -g 10001 /var/lib/tidelog
USER 10001:10001
WORKDIR /var/lib/tidelog
# Kafka, RPC, HTTP, and the object service's S3 endpoint.
EXPOSE 9092 9093 9094 9000
ENTRYPOINT ["tidelog"]
CMD ["help"]
