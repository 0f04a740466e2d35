"""Resolves the command line's names to test classes, web test files and checks."""

from dataclasses import dataclass, replace
from fnmatch import fnmatchcase

import maven
import web

# Linters run inside the compiler. Their own build directory lets them run beside the tests.
JAVA_LINT_ARGUMENTS = [
    "-T1C",
    "-Plint",
    "-Dbuild.directory.name=target/lint",
    "clean",
    "spotless:check",
    "test-compile",
]
CHECK_COMMANDS = {
    "lint-java": [*maven.MAVEN_COMMAND, *JAVA_LINT_ARGUMENTS],
    "lint-web": ["npm", "--prefix", "web", "run", "check"],
    "lint-scripts": ["scripts/lint-scripts.sh"],
    "alerts": ["scripts/test-alerts.sh"],
    "kernel-bounds": ["math/prove_kernel_bounds.py"],
    "runner": ["python3", "-B", "-m", "unittest", "discover", "--start-directory", "scripts/testrunner"],
}


class UnknownNameError(ValueError):
    pass


@dataclass(frozen=True)
class Selection:
    classes: list[maven.TestClass]
    web_files: list[str]
    checks: list[str]


def select_tests(names: list[str]) -> Selection:
    """Returns what matches any of `names`, or everything if there is none."""
    all_classes = [test_class for module in maven.list_modules() for test_class in maven.find_test_classes(module)]
    classes, web_files, checks = [], [], []
    for name in names or ["*"]:
        pattern, _, method_name = name.removesuffix("/").partition("#")
        matching_classes = [
            replace(candidate, method_name=method_name or None)
            for candidate in all_classes
            if matches_any(pattern, candidate.module, candidate.simple_name, candidate.qualified_name)
        ]
        matching_files = [file for file in web.find_test_files() if matches_any(pattern, "web", file)]
        matching_checks = [check for check in CHECK_COMMANDS if matches_any(pattern, check, check.split("-")[0])]
        if not (matching_classes or matching_files or matching_checks):
            raise UnknownNameError(f"no module, test class, web test file or check matches {name!r}")
        classes += matching_classes
        web_files += matching_files
        checks += matching_checks
    return Selection(list(dict.fromkeys(classes)), sorted(set(web_files)), sorted(set(checks)))


def matches_any(pattern: str, *aliases: str) -> bool:
    return any(fnmatchcase(alias, pattern) for alias in aliases)
