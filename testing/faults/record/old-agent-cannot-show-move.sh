#!/usr/bin/env bash
# The same as move-unprovable-to-new-quorum.sh, with an agent of the last release.
AGENT=old exec "$(dirname "$0")/move-unprovable-to-new-quorum.sh"
