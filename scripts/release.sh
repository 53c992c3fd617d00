#!/usr/bin/env bash
# Builds the archives of the command and of the C library for Linux and Windows, the NuGet and Unity packages, and their checksums.
# It reports and skips a library whose g++ is not installed, and the C# packages without the .NET SDK.
# A library for Linux needs a glibc as new as this machine's. PLATFORMS, if set, lists the platforms to build.
# Usage: scripts/release.sh [VERSION [OUTPUT_DIRECTORY]]   (default: the output of git describe, and dist/)
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$root/dist}")
cd "$root"

version=${1:-$(git describe --tags --always --dirty)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
export CGO_ENABLED=0
mkdir -p "$output_directory" "$staging_directory"/{archives,manual}
archives=$staging_directory/archives

# In the manual of an archive, a link to a file that only the source tree has becomes that file's path.
cp -R --parents README.md CHANGELOG.md docs deploy libringkv/{ringkv.h,RingKV.cs} "$staging_directory/manual"
(cd "$staging_directory/manual" && find . -name '*.md' -exec env ROOT="$root" perl -0777 -i -pe '
  s{\[([^\]]+)\]\((?!\w+:)([^)#]+)[^)]*\)}{
    my ($link, $text, $target) = ($&, $1, $2);
    my $path = ($ARGV =~ s,^\./|[^/]+$,,gr) . $target;
    1 while $path =~ s,[^/]+/\.\./,,;
    -e "$ENV{ROOT}/$path" or die "$ARGV links to $path, which does not exist\n";
    -e $path ? $link : "$text (`$path` in the source tree)"
  }ge' {} +)

# Usage: create_archive SYSTEM DIRECTORY_NAME
create_archive() {
  if [ "$1" = windows ]; then
    (cd "$staging_directory" && zip -qr "$archives/$2.zip" "$2")
  else
    tar -czf "$archives/$2.tar.gz" -C "$staging_directory" "$2"
  fi
}

declare -A compilers=([linux-amd64]=x86_64-linux-gnu-g++ [linux-arm64]=aarch64-linux-gnu-g++ [windows-amd64]=x86_64-w64-mingw32-g++-posix)
declare -A libraries
for platform in ${PLATFORMS:-linux-amd64 linux-arm64 windows-amd64}; do
  export GOOS=${platform%-*} GOARCH=${platform#*-}
  name=ringkv-$version-$platform
  cp -R "$staging_directory/manual" "$staging_directory/$name"
  go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$staging_directory/$name/" ./cmd/ringkv
  create_archive "$GOOS" "$name"

  compiler=${compilers[$platform]}
  if ! command -v "$compiler" >/dev/null; then
    if [ "$platform" != "$(go env GOHOSTOS)-$(go env GOHOSTARCH)" ]; then
      echo "skipped the C library for $platform: $compiler is not installed" >&2
      continue
    fi
    compiler=g++
  fi
  libraries[$platform]=$staging_directory/lib$name
  CC=${compiler/g++/gcc} CXX=$compiler scripts/build-library.sh "${libraries[$platform]}" "$version"
  create_archive "$GOOS" "lib$name"
done

if command -v dotnet >/dev/null && [ -v 'libraries[windows-amd64]' ] && [ -v 'libraries[linux-amd64]' ]; then
  # Both package managers need MAJOR.MINOR.PATCH.
  package_version=0.0.0-g$version
  [[ ! $version =~ ^v?([0-9]+\.[0-9]+)(\.[0-9]+)?(-.+)?$ ]] || package_version=${BASH_REMATCH[1]}${BASH_REMATCH[2]:-.0}${BASH_REMATCH[3]}
  scripts/package-csharp.sh "$archives" "$package_version" "${libraries[windows-amd64]}" "${libraries[linux-amd64]}" "${libraries[linux-arm64]:-}"
else
  echo "skipped the NuGet and Unity packages: they need dotnet, and the libraries for linux-amd64 and windows-amd64" >&2
fi

cd "$archives"
cp -- * "$output_directory"
sha256sum -- * | tee "$output_directory/ringkv-$version.sha256"
