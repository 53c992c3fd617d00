#!/usr/bin/env bash
# Runs a Windows program under the Wine 10 of Debian 13, since Go programs do not start under the Wine 8 of Debian 12.
# "install" unpacks it into bin/wine, and needs mmdebstrap. The other forms need bubblewrap.
# Usage: scripts/wine.sh install | wineserver ARGUMENT... | PROGRAM ARGUMENT...
# For example: GOOS=windows go test -exec "$PWD/scripts/wine.sh" ./ringkvtest
set -euo pipefail
directory=$(realpath -m "$(dirname "$0")/../bin/wine")

if [ "${1:?usage: $0 install | wineserver ARGUMENT... | PROGRAM ARGUMENT...}" = install ]; then
  [ ! -d "$directory" ] || exit 0
  rm -rf "$directory.partial"
  mkdir -p "$directory.partial"
  mmdebstrap --quiet --mode=chrootless --variant=extract --include=wine64 trixie "$directory.partial"
  # The package's installation script, which an extraction omits, would copy this file.
  cp "$directory.partial"/usr/{x86_64-w64-mingw32/lib/zlib1.dll,lib/x86_64-linux-gnu/wine/x86_64-windows}
  exec mv "$directory.partial" "$directory"
fi

export WINEPREFIX=${WINEPREFIX:-$directory/prefix} WINEDEBUG=${WINEDEBUG:--all}
export WINESERVER=/usr/lib/wine/wineserver64 WINELOADER=/usr/lib/wine/wine64
# Wine must not download its Mono or its browser, write to the desktop's menus, or wait in a debugger after a crash.
export WINEDLLOVERRIDES='mshtml=;winemenubuilder.exe=;winedbg.exe='
[ "$1" != wineboot ] || WINEDLLOVERRIDES+=';mscoree='
if [ "$1" = wineserver ]; then
  set -- "$WINESERVER" "${@:2}"
else
  set -- "$WINELOADER" "$@"
fi
exec bwrap --dev-bind / / --ro-bind "$directory/usr" /usr "$@"
