#!/bin/sh
# Builds the `dist` profile twice: once to count what drills run, and again with the code laid out by those counts.
# It needs `rustup component add llvm-tools`, or LLVM_PROFDATA set to the llvm-profdata of rustc's own LLVM.
# usage: deploy/build-pgo.sh [FOLDER]    With a folder, it also installs the program there.
set -eu
folder=${1:+$(realpath -m "$1")}
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
command -v "$profdata" >/dev/null || { echo "$profdata is missing: run rustup component add llvm-tools" >&2; exit 1; }
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
tallow=$target/$host/dist/tallow
counts=$target/pgo
rm -rf "$counts"

# With fat LTO, each of the two builds would spend ten minutes on one core.
export CARGO_PROFILE_DIST_LTO=thin CARGO_PROFILE_DIST_CODEGEN_UNITS=8

# Naming the target keeps the flags away from build scripts. A mapped file cannot hold profiles of values.
build() {
    RUSTFLAGS="${RUSTFLAGS:-} -C llvm-args=-disable-vp $1" \
        cargo build --locked --profile dist --target "$host" -p tallow --bin tallow
}

# A drill kills its processes, so each keeps its counts in a mapped file.
train() {
    LLVM_PROFILE_FILE="$counts/%p%c.profraw" "$tallow" drill scenarios/training.toml "$@"
}

build "-C profile-generate=$counts -C llvm-args=-runtime-counter-relocation"
# Busy nodes.
train
train --set 'traffic.packets_per_payment=[1, 1]' --rate 1000
train --set traffic.remittances=true --rate 8000
# Light ones, whose rounds are mostly for timers, standbys and gateways.
train --set traffic.remittances=true --rate 1600 --seconds 40 --set network.machines=4 --set 'network.standbys="all"'

# Without --sparse, functions that never ran are marked cold, and LLVM 22 fails on one of them.
"$profdata" merge --sparse --output "$counts/tallow.profdata" "$counts"/*.profraw
rm "$counts"/*.profraw
# A light node wakes with cold caches, so the blocks that seldom run are moved out of its way.
build "-C profile-use=$counts/tallow.profdata -C llvm-args=-enable-split-machine-functions -C link-arg=-Wl,-z,keep-text-section-prefix"
echo "built $tallow"
[ -z "$folder" ] || install -D --verbose "$tallow" "$folder/tallow"
