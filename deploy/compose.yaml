# Three nodes on one host, for trying out and for development. See docs/deployment.md.
name: tallyhouse

x-node: &node
  image: tallyhouse:0.9.1
  user: ${TALLYHOUSE_USER:?set it to the UID:GID that owns the cluster folder}
  restart: unless-stopped
  stop_grace_period: 60s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits:
    nofile: 65536
  healthcheck:
    test:
      - CMD
      - python
      - -c
      - >-
        import socket, ssl, urllib.request as web;
        trust = ssl.create_default_context(cafile='/var/lib/tallyhouse/node/ca.pem');
        web.urlopen(f'https://{socket.gethostname()}:7001/readyz', context=trust)
    interval: 5s
    timeout: 5s

# The host's /dev/shm keeps the marks when a container is replaced.
services:
  a:
    <<: *node
    hostname: a
    volumes: ["./cluster/a:/var/lib/tallyhouse/node", "/dev/shm:/dev/shm"]
    ports: ["127.0.0.1:7001:7001"]
  b:
    <<: *node
    hostname: b
    volumes: ["./cluster/b:/var/lib/tallyhouse/node", "/dev/shm:/dev/shm"]
  c:
    <<: *node
    hostname: c
    volumes: ["./cluster/c:/var/lib/tallyhouse/node", "/dev/shm:/dev/shm"]

  # Any command, on the nodes' network: docker compose run --rm cli status
  cli:
    image: tallyhouse:0.9.1
    user: ${TALLYHOUSE_USER:?}
    profiles: [tools]
    working_dir: /cluster
    volumes: ["./cluster:/cluster"]
    environment:
      TALLYHOUSE_PROFILE: /cluster/admin.toml
