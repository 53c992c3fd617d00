#!/usr/bin/env bash
# Builds the NuGet package and the Unity package in OUTPUT_DIRECTORY, from libraries of scripts/build-library.sh.
# It needs the .NET SDK, and no NuGet source. VERSION is a semantic version, with or without a leading v.
# Usage: scripts/package-csharp.sh OUTPUT_DIRECTORY VERSION WINDOWS_PREFIX LINUX_AMD64_PREFIX [LINUX_ARM64_PREFIX]
set -euo pipefail

usage="usage: $0 OUTPUT_DIRECTORY VERSION WINDOWS_PREFIX LINUX_AMD64_PREFIX [LINUX_ARM64_PREFIX]"
output_directory=${1:?$usage} version=${2:?$usage} windows_library=${3:?$usage}/bin/ringkv.dll linux_library=${4:?$usage}/lib/libringkv.so
version=${version#v}
source_directory=$(dirname "$0")/../libringkv
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT

nuget=$build_directory/nuget
cp -R "$source_directory/packaging/nuget" "$nuget"
cp "$source_directory/RingKV.cs" "$nuget"
install -D -m 644 -t "$nuget/runtimes/win-x64/native" "$windows_library"
install -D -m 644 -t "$nuget/runtimes/linux-x64/native" "$linux_library"
[ -z "${5:-}" ] || install -D -m 644 -t "$nuget/runtimes/linux-arm64/native" "$5/lib/libringkv.so"
export DOTNET_NOLOGO=1 DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_GENERATE_ASPNET_CERTIFICATE=false
dotnet pack "$nuget" --verbosity quiet --disable-build-servers --source "$nuget" \
  -p:Version="$version" --output "$output_directory"

# Unity's package manager reads a tar file whose top directory is "package".
unity=$build_directory/package
cp -R "$source_directory/packaging/unity" "$unity"
sed -i "s/@VERSION@/$version/" "$unity/package.json"
cp "$source_directory/RingKV.cs" "$unity/Runtime"
install -D -m 644 -t "$unity/Runtime/Plugins/x86_64" "$windows_library" "$linux_library"
# Unity ignores an asset of a package that has no .meta file. A GUID follows from the path, so it is the same in every release.
mapfile -t assets < <(find "$unity" -mindepth 1 -printf '%P\n')
for asset in "${assets[@]}"; do
  {
    printf 'fileFormatVersion: 2\nguid: %.32s\n' "$(sha256sum <<<"com.helmsgate.ringkv/$asset")"
    case $asset in
      *.dll) sed 's/@OS@/Windows/; s/@TARGET@/Win64/' "$source_directory/packaging/unity-plugin.meta" ;;
      *.so) sed 's/@OS@/Linux/; s/@TARGET@/Linux64/' "$source_directory/packaging/unity-plugin.meta" ;;
      *) [ ! -d "$unity/$asset" ] || echo 'folderAsset: yes' ;;
    esac
  } >"$unity/$asset.meta"
done
tar -czf "$output_directory/com.helmsgate.ringkv-$version.tgz" -C "$build_directory" package
