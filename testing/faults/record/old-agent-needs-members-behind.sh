#!/usr/bin/env bash
# The same as behind-members-slow-takeover.sh, with an agent of the last release.
AGENT=old exec "$(dirname "$0")/behind-members-slow-takeover.sh"
