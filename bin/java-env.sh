# Sourced by the other scripts. Exports JAVA_HOME for a JDK of version 25 or later, or exits with a message.

is_supported_jdk() {
    grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])[."-]' "$1/release"
}

select_jdk() {
    local candidate path_java
    path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
    for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/* /opt/java/* \
        "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
        if is_supported_jdk "$candidate"; then
            export JAVA_HOME=$candidate
            return
        fi
    done
    echo "stageflow: JDK 25 or later was not found in JAVA_HOME, PATH or /usr/lib/jvm. Install it or set JAVA_HOME." >&2
    exit 1
}

run_maven() {
    if ! command -v mvn > /dev/null; then
        echo "stageflow: Maven (mvn) was not found in PATH. Install Maven 3.8 or later." >&2
        exit 1
    fi
    mvn --batch-mode --no-transfer-progress "$@"
}

select_jdk
# The JVM decodes arguments and file names with the locale, which is ASCII under systemd and cron.
export LC_ALL=C.UTF-8
