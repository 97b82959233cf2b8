# shellcheck shell=bash

# Succeeds if the directory $1 is Java 25 or later and has the program $2. Reading the release file starts no JVM.
is_suitable_java_home() {
  local line
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  while read -r line; do
    [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)) && return 0
  done <"$1/release"
  return 1
}

# Sets java_home to an installation that has the program $1, or exits.
find_java_home() {
  for java_home in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    is_suitable_java_home "$java_home" "$1" && return
  done
  if java_home=$(command -v "$1") && java_home=$(readlink -f "$java_home"); then
    java_home=${java_home%/bin/*}
    is_suitable_java_home "$java_home" "$1" && return
  fi
  echo "slicerelay: found no '$1' of Java 25 or later; install a JDK 25 and set JAVA_HOME to its directory" >&2
  exit 2
}
