# The three machines that `tallow init --standby … --mirror …` writes folders for. Set these in .env on each:
#   COMPOSE_PROFILES  one, two or three
#   TALLOW_USER       the UID:GID that owns the folders
#   TALLOW_KIND       hub, if it is no node
name: tallow

x-process: &process
  image: tallow
  pull_policy: never
  user: ${TALLOW_USER:?set it to the UID:GID that owns the folders}
  # The configs name the machines' own addresses, and the API stays on the machine's loopback.
  network_mode: host
  # A process stops itself when a sync fails. Starting again repairs its disk from the mirrors.
  restart: on-failure
  # A node drains for up to 16 s.
  stop_grace_period: 20s
  # A mirror, or a node that is busy or starting, raises its priority, since payments wait for it.
  ulimits: { nofile: 65536, nice: 30 }
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

services:
  primary: { <<: *process, profiles: [one], command: ["${TALLOW_KIND:-node}"], volumes: [".:/tallow"] }
  mirror-1: { <<: *process, profiles: [one], command: [mirror], volumes: ["./mirror-1:/tallow"] }
  standby: { <<: *process, profiles: [two], command: ["${TALLOW_KIND:-node}"], volumes: ["./standby:/tallow"] }
  mirror-2: { <<: *process, profiles: [two], command: [mirror], volumes: ["./mirror-2:/tallow"] }
  mirror-3: { <<: *process, profiles: [three], command: [mirror], volumes: ["./mirror-3:/tallow"] }
