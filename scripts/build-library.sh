#!/usr/bin/env bash
# Builds the C library, and installs it under PREFIX with its header, C# binding, CMake package and, for Linux, pkg-config file.
# To cross-compile for Linux, set GOARCH, CC and CXX. For Windows, set GOOS=windows and install MinGW's g++ with POSIX threads.
# Usage: scripts/build-library.sh PREFIX [VERSION]
set -euo pipefail

mkdir -p "${1:?usage: $0 PREFIX [VERSION]}"/{include,lib/cmake/ringkv,share/ringkv}
prefix=$(realpath "$1")
version=${2:-0}
cd "$(dirname "$0")/../libringkv"

# Raise the number when a change to ringkv.h breaks programs that are already linked.
soname=libringkv.so.1
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
export CGO_ENABLED=1

# Go has no setting that keeps a library from changing the state of its host process, so a copy of it is patched.
mkdir "$build_directory/go"
cp -RL "$(go env GOROOT)"/{VERSION,go.env,bin,lib,pkg,src} "$build_directory/go"
chmod -R u+w "$build_directory/go"
export GOROOT=$build_directory/go GOTOOLCHAIN=local PATH=$build_directory/go/bin:$PATH
# With -trimpath, the build cache does not depend on the directory of the copy.
build_flags=(-trimpath -tags ringkv_patched_runtime)

# Usage: replace_line FILE LINE REPLACEMENT
replace_line() {
  if [ "$(grep -cxF "$2" "$GOROOT/src/$1")" != 1 ]; then
    echo "cannot patch $(go env GOVERSION): expected one line '$2' in src/$1" >&2
    exit 1
  fi
  sed -i "s/^$2\$/$3/" "$GOROOT/src/$1"
}

# Usage: install_template TEMPLATE PATH
install_template() {
  sed "s|@VERSION@|${version#v}|; s|@SONAME@|$soname|" "packaging/$1" | install -D -m 644 /dev/stdin "$prefix/lib/$2"
}

find_tool() { "$(go env CC)" -print-prog-name="$1"; }

build_for_linux() {
  # The runtime would unblock signals and raise RLIMIT_NOFILE.
  replace_line runtime/signal_unix.go 'func blockableSig(sig uint32) bool {' '& return true }; func _(sig uint32) bool {'
  replace_line syscall/rlimit.go 'func init() {' 'func _() {'
  go build "${build_flags[@]}" -buildmode=c-shared -ldflags "-extldflags=-Wl,-soname,$soname" -o "$build_directory/$soname" .
  go build "${build_flags[@]}" -buildmode=c-archive -o "$build_directory/parts.a" .

  # The static library is one object, whose Go symbols are local. The --wrap flags of main.go then apply to it and not
  # to the program, and its constructors run before the program's, as a shared library's constructors do.
  # Without --unique, the arm64 linker of binutils 2.40 crashes on the merged code of Go and C++.
  "$(find_tool ld)" --relocatable -d --wrap=sigaction --wrap=pthread_create --unique=.text \
    --whole-archive "$build_directory/parts.a" -o "$build_directory/ringkv.o"
  "$(find_tool objcopy)" --wildcard --keep-global-symbol={'ringkv_*','_Z*','DW.ref.*'} \
    --rename-section .init_array=.init_array.00101 "$build_directory/ringkv.o"
  "$(find_tool ar)" rcs "$build_directory/libringkv.a" "$build_directory/ringkv.o"

  install -m 644 "$build_directory/$soname" "$build_directory/libringkv.a" "$prefix/lib"
  ln -sf "$soname" "$prefix/lib/libringkv.so"
  install_template ringkv-config.cmake cmake/ringkv/ringkv-config.cmake
  install_template ringkv.pc pkgconfig/ringkv.pc
}

build_for_windows() {
  export GOARCH=amd64 CC=x86_64-w64-mingw32-gcc-posix CXX=x86_64-w64-mingw32-g++-posix
  # The runtime would turn off error dialogs, Windows Error Reporting and priority boosts, turn on long paths,
  # and install handlers for exceptions and for Ctrl+C, all for the whole process.
  replace_line runtime/os_windows.go $'\tpreventErrorDialogs()' ''
  replace_line runtime/os_windows.go $'\tstdcall(_SetProcessPriorityBoost, windows.CurrentProcess, 1)' ''
  replace_line runtime/os_windows.go $'\tinitLongPathSupport()' ''
  replace_line runtime/os_windows.go $'\tinitExceptionHandler()' ''
  replace_line runtime/os_windows.go $'\tstdcall(_SetConsoleCtrlHandler, ctrlHandlerPC, 1)' '_ = ctrlHandlerPC'
  go build "${build_flags[@]}" -buildmode=c-archive -o "$build_directory/parts.a" .

  # -buildmode=c-shared exports only Go's functions, so the DLL is linked here, with the functions of ringkv.h.
  # With -static, it needs no DLL of MinGW.
  mkdir -p "$prefix/bin"
  { printf 'LIBRARY ringkv.dll\nEXPORTS\n' && "$CC" -E -P ringkv.h | grep -oP '\bringkv_\w+(?=\()'; } >"$prefix/lib/ringkv.def"
  "$CXX" -shared -static -s -o "$prefix/bin/ringkv.dll" "$prefix/lib/ringkv.def" \
    -Wl,--whole-archive "$build_directory/parts.a" -Wl,--no-whole-archive -Wl,--out-implib,"$prefix/lib/ringkv.lib"
  install_template ringkv-config-windows.cmake cmake/ringkv/ringkv-config.cmake
}

"build_for_$(go env GOOS)"
install -m 644 ringkv.h "$prefix/include"
install -m 644 RingKV.cs "$prefix/share/ringkv"
install_template ringkv-config-version.cmake cmake/ringkv/ringkv-config-version.cmake
