#!/usr/bin/env bash
# Writes NAME-VERSION-linux-x86_64.tar.gz and its checksum. `./tierlog package` runs it.
# Usage: build-tarball.sh JDK_HOME NAME LIB_DIRECTORY OUTPUT_DIRECTORY
set -euo pipefail
shopt -s inherit_errexit
# The ahead-of-time cache is valid only for the order in which bin/tierlog lists the jars.
export LC_ALL=C

# All of Java SE with its charsets, the JDK modules that the jars use, and jcmd for diagnosis.
readonly MODULES=java.se,jdk.charsets,jdk.httpserver,jdk.jfr,jdk.management,jdk.net,jdk.unsupported,jdk.zipfs,jdk.jcmd
# With these, ExtendedCharsets replays protocol version 4 as the tarball of 0.4.0 executed it.
readonly RUNTIME_OPTIONS="-Dtierlog.tarball=true --add-opens=java.base/java.nio.charset=ALL-UNNAMED --add-exports=java.base/jdk.internal.module=ALL-UNNAMED"

jdk_home=$1 package_name=$2 lib_directory=$3 output_directory=$4
root_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

cli_jars=("$lib_directory"/tierlog-cli-*.jar)
version=$(basename "${cli_jars[0]}" .jar)
name=$package_name-${version#tierlog-cli-}
tarball=$name-linux-x86_64.tar.gz

mkdir -p "$output_directory"
staging_directory=$(mktemp -d "$output_directory/staging.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT
home_directory=$staging_directory/$name

mkdir -p "$home_directory/lib"
cp "$lib_directory"/*.jar "$home_directory/lib"
cp -r "$root_directory"/{packaging/bin,deploy,docs,journal,networks,scenarios} \
  "$root_directory"/{README.md,CHANGELOG.md,LICENSE} "$home_directory"
# The docs link to the API definitions by these paths.
tar --create --exclude=node_modules --exclude=target --directory "$root_directory" examples verifier \
  tierlog-{protocol,gateway}/src/main/proto tierlog-gateway/src/main/resources/openapi.yaml |
  tar --extract --directory "$home_directory"

# A Maven repository with the application interface, its test kit and the SDK.
for module in parent application protocol runtime ledger-format client; do
  artifact=tierlog-$module-${version#tierlog-cli-}
  artifact_directory=$home_directory/maven/org/zinnia/tierlog/tierlog-$module/${version#tierlog-cli-}
  mkdir -p "$artifact_directory"
  if [[ $module == parent ]]; then
    cp "$root_directory/pom.xml" "$artifact_directory/$artifact.pom"
  else
    cp "$root_directory/tierlog-$module/pom.xml" "$artifact_directory/$artifact.pom"
    cp "$lib_directory/$artifact.jar" "$artifact_directory"
  fi
  for file in "$artifact_directory"/*; do
    sha1sum <"$file" | cut -d ' ' -f 1 >"$file.sha1"
  done
done

echo "tierlog: linking the Java runtime" >&2
"$jdk_home/bin/jlink" --add-modules "$MODULES" --no-header-files --no-man-pages \
  --add-options="$RUNTIME_OPTIONS" --generate-cds-archive --output "$home_directory/runtime" >&2

# The native libraries in the jars need these. The runtime's launcher searches its lib/ first.
for library in libstdc++.so.6 libgcc_s.so.1; do
  library_path=$(/sbin/ldconfig --print-cache |
    awk -v name="$library" '$1 == name && /x86-64/ && !found++ {print $NF}')
  cp "$library_path" "$home_directory/runtime/lib"
done

echo "tierlog: training the replica's ahead-of-time cache" >&2
jars=("$home_directory"/lib/*.jar)
java=$home_directory/runtime/bin/java
"$java" --class-path "$lib_directory/*" org.zinnia.tierlog.server.runtime.ReplicaJars "${jars[@]}"
settings=$("$java" --class-path "$(IFS=: && echo "${jars[*]}")" \
  org.zinnia.tierlog.server.runtime.JvmSizing)
mapfile -t options < <(grep '^-' <<<"$settings")
training_log=$staging_directory/training.log
# Adapters are machine code, which would tie the cache to this machine's processor.
"$java" "${options[@]}" -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
  -XX:AOTCacheOutput="$home_directory/lib/replica.aot" \
  org.zinnia.tierlog.cli.StartTraining "$staging_directory" &>"$training_log" || {
  cat "$training_log" >&2
  exit 1
}

echo "tierlog: compressing" >&2
tar --create --use-compress-program 'gzip --fast' \
  --sort=name --owner=0 --group=0 --numeric-owner --mode=u+w,go=rX \
  --file "$staging_directory/$tarball" --directory "$staging_directory" "$name"
mv "$staging_directory/$tarball" "$output_directory"
(cd "$output_directory" && sha256sum "$tarball" >"$tarball.sha256")
echo "$output_directory/$tarball"
