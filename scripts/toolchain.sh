# shellcheck shell=bash
# Finds or installs the build tools. Sourced with $project_root set.

toolchain_directory="${project_root:?}/.toolchain"

has_command() {
  command -v "$1" >/dev/null 2>&1
}

# Installs Debian packages. Fails without apt, root access or a package of that name.
install_apt_packages() {
  has_command apt-get || return 1
  local privilege_command=()
  if [ "$(id -u)" -ne 0 ]; then
    has_command sudo || return 1
    privilege_command=(sudo)
  fi
  echo "mixvote: trying to install $* with apt" >&2
  "${privilege_command[@]}" apt-get update -qq >&2 &&
    "${privilege_command[@]}" env DEBIAN_FRONTEND=noninteractive \
      apt-get install -y -qq --no-install-recommends "$@" >&2
}

# Installs the conda-forge package $2 into $toolchain_directory/$1.
install_conda_package() {
  local manager
  for manager in micromamba mamba conda; do
    if has_command "$manager"; then
      echo "mixvote: trying to install $2 with $manager" >&2
      "$manager" create -y -q -p "$toolchain_directory/$1" --override-channels -c conda-forge "$2" >&2 && return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME if a JDK 25 is installed.
find_jdk() {
  local candidate path_compiler
  path_compiler=$(readlink -f "$(command -v javac)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_compiler%/bin/javac}" "$toolchain_directory/jdk/lib/jvm" \
    /usr/lib/jvm/* /opt/java/* /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [ -x "$candidate/bin/javac" ] && grep -qs '^JAVA_VERSION="25[."]' "$candidate/release"; then
      export JAVA_HOME="$candidate"
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return 0
  install_apt_packages openjdk-25-jdk-headless && find_jdk && return 0
  install_conda_package jdk 'openjdk=25' && find_jdk && return 0
  cat >&2 <<'MESSAGE'
mixvote: JDK 25 is required, and no package manager on this machine could install it.
  Debian 13, Ubuntu 24.04 or later:  sudo apt-get install openjdk-25-jdk-headless
  Any other system: download Temurin 25 from https://adoptium.net/temurin/releases/?version=25,
  unpack it, and set JAVA_HOME to the unpacked directory.
MESSAGE
  exit 1
}

require_maven() {
  # Maven otherwise writes escape codes even in batch mode.
  export MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}"
  PATH="$PATH:$toolchain_directory/maven/bin"
  has_command mvn || install_apt_packages maven || install_conda_package maven maven || {
    echo "mixvote: Maven 3.8 or later is required. Install it (sudo apt-get install maven) and add mvn to PATH." >&2
    exit 1
  }
}

has_current_node() {
  has_command npm && has_command node &&
    node -e 'const [major, minor] = process.versions.node.split(".").map(Number);
      process.exit(major > 22 || (major === 22 && minor >= 12) || (major === 20 && minor >= 19) ? 0 : 1)'
}

require_node() {
  PATH="$toolchain_directory/node/bin:$PATH"
  has_current_node && return 0
  install_apt_packages nodejs npm && has_current_node && return 0
  install_conda_package node 'nodejs=22' && hash -r && has_current_node && return 0
  echo "mixvote: Node.js 20.19, 22.12 or later and npm are required. Install them from https://nodejs.org and add them to PATH." >&2
  exit 1
}

# Exports MIXVOTE_CHROMIUM if Chromium or Chrome is installed.
find_chromium() {
  local candidate
  for candidate in "${MIXVOTE_CHROMIUM:-}" chromium chromium-browser google-chrome; do
    if has_command "$candidate"; then
      MIXVOTE_CHROMIUM=$(command -v "$candidate")
      export MIXVOTE_CHROMIUM
      return 0
    fi
  done
  return 1
}

require_chromium() {
  find_chromium && return 0
  install_apt_packages chromium fonts-liberation && find_chromium && return 0
  echo "mixvote: the browser tests need Chromium. Install it, or set MIXVOTE_CHROMIUM to its executable." >&2
  exit 1
}

# Requires the command $1, which has a Debian and a conda-forge package of the same name.
require_tool() {
  PATH="$PATH:$toolchain_directory/$1/bin"
  "$1" --version >/dev/null 2>&1 || install_apt_packages "$1" || install_conda_package "$1" "$1" || {
    echo "mixvote: $1 is required. Install it (sudo apt-get install $1) and add it to PATH." >&2
    exit 1
  }
}

# Unpacks the first available Debian package of its arguments. Installing one would start a service.
unpack_apt_package() (
  has_command apt-get || exit 1
  mkdir -p "$toolchain_directory/debian/lists/partial" && cd "$toolchain_directory/debian" || exit 1
  local package options=(-qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")
  apt-get "${options[@]}" update >&2 || exit 1
  for package; do
    apt-get "${options[@]}" download "$package" >&2 && dpkg-deb -x "$package"_*.deb . && rm "$package"_*.deb && exit 0
  done
  exit 1
)

require_promtool() {
  PATH="$PATH:$toolchain_directory/debian/usr/bin"
  # Debian 12 has promtool in the server's package. That of conda-forge lacks it.
  has_command promtool || unpack_apt_package promtool prometheus || {
    echo "mixvote: promtool is required. Get it from https://prometheus.io/download and add it to PATH." >&2
    exit 1
  }
}

# Fails, with a message, unless Alertmanager's amtool is or can be installed.
require_amtool() {
  PATH="$PATH:$toolchain_directory/debian/usr/bin"
  has_command amtool || unpack_apt_package prometheus-alertmanager || {
    echo "mixvote: skipping the Alertmanager configuration: it needs amtool" >&2
    return 1
  }
}

go_library_directory=/usr/share/gocode

# Fails, with a message, unless Debian's Go and golang.org/x/mod are or can be installed.
require_go() {
  has_command go && [ -d "$go_library_directory/src/golang.org/x/mod" ] && return 0
  install_apt_packages golang-go golang-golang-x-mod-dev && return 0
  echo "mixvote: skipping the Go example: it needs golang-go and golang-golang-x-mod-dev" >&2
  return 1
}

# Exports MIXVOTE_NGINX. Fails, with a message, unless nginx is or can be installed.
require_nginx() {
  local PATH="$PATH:/usr/sbin:$toolchain_directory/debian/usr/sbin"
  has_command nginx || unpack_apt_package nginx || true
  MIXVOTE_NGINX=$(command -v nginx) || {
    echo "mixvote: skipping the reverse proxy's configuration: it needs nginx" >&2
    return 1
  }
  export MIXVOTE_NGINX
}
