#!/usr/bin/env bash
# Runs a Windows program under the Wine 10 of Debian 13, since Go programs do not start under the Wine 8 of Debian 12.
# "install" unpacks it into bin/wine, and needs mmdebstrap. The other forms need bubblewrap.
# Usage: scripts/wine.sh install | wineserver ARGUMENT... | PROGRAM ARGUMENT...
set -euo pipefail
directory=$(realpath -m "$(dirname "$0")/../bin/wine")

if [ "${1:?usage: $0 install | wineserver ARGUMENT... | PROGRAM ARGUMENT...}" = install ]; then
  [ ! -d "$directory" ] || exit 0
  rm -rf "$directory.partial"
  mkdir -p "$directory.partial"
  mmdebstrap --quiet --mode=chrootless --variant=extract --include=wine64,libc-bin trixie "$directory.partial"
  # The package's installation script, which an extraction omits, copies this library and marks it as one of Wine's.
  zlib=$directory.partial/usr/lib/x86_64-linux-gnu/wine/x86_64-windows/zlib1.dll
  cp "$directory.partial/usr/x86_64-w64-mingw32/lib/zlib1.dll" "$zlib"
  printf 'Wine builtin DLL' | dd of="$zlib" bs=32 seek=2 conv=notrunc,sync status=none
  exec mv "$directory.partial" "$directory"
fi

export WINEPREFIX=${WINEPREFIX:-$directory/prefix} WINEDEBUG=${WINEDEBUG:--all}
export LC_ALL=C.UTF-8 WINESERVER=/usr/lib/wine/wineserver64 WINELOADER=/usr/lib/wine/wine64
# Wine must not download its Mono or its browser, write to the desktop's menus, or wait in a debugger after a crash.
export WINEDLLOVERRIDES='mshtml=;winemenubuilder.exe=;winedbg.exe='
[ "$1" != wineboot ] || WINEDLLOVERRIDES+=';mscoree='
# This build of Wine aborts in free() if TMPDIR is set.
unset TMPDIR
if [ "$1" = wineserver ]; then
  set -- "$WINESERVER" "${@:2}"
else
  set -- "$WINELOADER" "$@"
fi
exec bwrap --dev-bind / / --ro-bind "$directory/usr" /usr "$@"
