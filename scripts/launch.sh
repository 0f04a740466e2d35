# shellcheck shell=bash
# Starts a JVM, in the checkout and in the package. Sourced with $project_root set.

# Replaces the shell with the runtime $1, running the main class $3 of the jars in the directory $2.
exec_java() {
  local options=("@${project_root:?}/scripts/jvm.options") user_options
  local command_name="${4:-}"
  case "${!#}" in -h | --help) command_name=--help ;; esac
  case "$command_name" in
  vote | receipt | status | challenge | page | postpone | confirm-close | extend-embargo | cancel | keygen | key | --help | --version)
    options=("@$project_root/scripts/short-command.options")
    ;;
  *) [[ "$OSTYPE" != linux* ]] || options+=("@$project_root/scripts/linux.options") ;;
  esac
  case "$command_name" in replica | mixer | preflight | benchmark) options+=("@$project_root/scripts/node.options") ;; esac
  case "$command_name" in
  audit | archive | export | participation)
    options+=("@$project_root/scripts/audit.options")
    # Returns what the compiler and the transfer threads have freed.
    [[ "$OSTYPE" != linux* ]] || options+=(-XX:TrimNativeHeapInterval=2000)
    ;;
  esac
  [ "$command_name" != replica ] || options+=("@$project_root/scripts/replica.options")
  # The JVM decodes arguments, file names and the terminal by the locale, which is often ASCII on a server.
  [[ "$OSTYPE" != linux* ]] || export LC_ALL=C.UTF-8
  read -r -a user_options <<<"${MIXVOTE_JAVA_OPTIONS:-}"
  exec "$1/bin/java" "${options[@]}" "-Dmixvote.command=$0" "-Dmixvote.home=$project_root" \
    ${user_options[@]+"${user_options[@]}"} -cp "$2/*" "${@:3}"
}
