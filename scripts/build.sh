# shellcheck shell=bash
# Builds the checkout on demand and runs its programs. Sourced with $project_root set.

# shellcheck source=scripts/toolchain.sh
source "${project_root:?}/scripts/toolchain.sh"
# shellcheck source=scripts/launch.sh
source "$project_root/scripts/launch.sh"

# Succeeds if no build input is newer than the stamp file $1. A directory's time shows deletions.
is_build_current() {
  [ -e "$1" ] && [ -z "$(find "$project_root"/pom.xml "$project_root"/*/pom.xml "$project_root"/*/src \
    \( -path '*/src/test' -o -path '*/web/src' \) -prune -o -newer "$1" -print -quit)" ] &&
    [ ! "$project_root/web/src/page/text/english.ts" -nt "$1" ]
}

# Fills $1/target/lib with the jars of the Maven module $1, unless they are current.
build_module() {
  local stamp_file="$project_root/$1/target/build-stamp"
  is_build_current "$stamp_file" && return 0
  require_maven
  mkdir -p "$toolchain_directory"
  (
    if has_command flock; then flock 9; fi
    is_build_current "$stamp_file" && exit 0
    echo "mixvote: building" >&2
    touch "$toolchain_directory/build-start"
    # Maven keeps the output of deleted sources, resources and dependencies. Its clean goal would
    # also delete the sample archives that the tests of web/ read.
    rm -rf "$stamp_file" "$project_root/$1/target/lib" \
      "$project_root"/*/target/{classes,generator-classes,generated-sources,maven-status,*.jar}
    cd "$project_root" && mvn -B -q -pl "$1" -am -Dmaven.test.skip=true package >&2 </dev/null &&
      touch -r "$toolchain_directory/build-start" "$stamp_file"
  ) 9>"$toolchain_directory/build.lock"
}

# Replaces the shell with the main class $2 of the module $1, passing it the other arguments.
run_main_class() {
  require_jdk
  build_module "$1"
  exec_java "$JAVA_HOME" "$project_root/$1/target/lib" "${@:2}"
}

# The modules of the package's runtime that jdeps does not find.
# shellcheck disable=SC2034
extra_runtime_modules=jdk.charsets,jdk.incubator.vector,jdk.localedata,jdk.jcmd,jdk.jfr

voting_page_file="$project_root/web/dist/index.html"

# Installs the locked npm packages of web/, unless they are current.
install_web_packages() {
  require_node
  [ "$project_root/web/node_modules/.package-lock.json" -nt "$project_root/web/package-lock.json" ] ||
    (cd "$project_root/web" && npm ci >&2 </dev/null)
}

# Succeeds if no build input of web/ is newer than the output file $1.
is_web_build_current() {
  [ -e "$1" ] && [ -z "$(find "$project_root"/web/{src,*.json,*.mjs} -newer "$1" -print -quit)" ]
}

# Builds $voting_page_file, unless it is current.
build_voting_page() {
  is_web_build_current "$voting_page_file" && return 0
  install_web_packages
  (cd "$project_root/web" && node build.mjs >&2 </dev/null)
}
