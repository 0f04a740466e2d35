"""Builds the Maven modules, and turns their test classes into jobs for JUnit's console launcher."""

import os
import re
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path
from xml.etree import ElementTree

from durations import estimate_seconds
from jobs import PROJECT_ROOT, Job, get_job_directory

MAVEN_COMMAND = ["mvn", "-B", "--no-transfer-progress"]
CLASS_PATH_FILE = "target/test-class-path"
CONCRETE_CLASS = re.compile(r"^(?:public )?(?:final )?(?:class|record) (\w+)", re.MULTILINE)
TEST_ANNOTATION = re.compile(r"^\s*@(\w*Test|TestFactory|TestTemplate|Property|Example)\b", re.MULTILINE)


@dataclass(frozen=True)
class TestClass:
    module: str
    qualified_name: str
    method_name: str | None = None

    @property
    def simple_name(self) -> str:
        return self.qualified_name.rpartition(".")[2]


@dataclass(frozen=True)
class Execution:
    """A Surefire execution: the classes that match `include_pattern` run with `jvm_options`."""

    name: str
    jvm_options: list[str]
    include_pattern: str


def list_modules() -> list[str]:
    return [element.text or "" for element in ElementTree.parse(PROJECT_ROOT / "pom.xml").iterfind(".//{*}module")]


def find_test_classes(module: str) -> list[TestClass]:
    """Returns every concrete top-level class that is named like a test or declares one."""
    source_root = PROJECT_ROOT / module / "src/test/java"
    classes = []
    for file in sorted(source_root.rglob("*.java")):
        source = file.read_text(encoding="utf-8")
        package_parts = file.relative_to(source_root).parent.parts
        for name in CONCRETE_CLASS.findall(source):
            if name.endswith("Test") or (name == file.stem and TEST_ANNOTATION.search(source)):
                classes.append(TestClass(module, ".".join([*package_parts, name])))
    return classes


def create_build_job(modules: list[str]) -> Job:
    goals = ["package", "dependency:build-classpath", f"-Dmdep.outputFile={CLASS_PATH_FILE}"]
    return Job("build-java", [*MAVEN_COMMAND, "-T1C", "-DskipTests", "-pl", ",".join(modules), "-am", *goals])


def list_executions(module: str) -> list[Execution]:
    """Returns the default execution, and those that the module's POM adds."""
    default_options = ElementTree.parse(PROJECT_ROOT / "pom.xml").findtext(".//{*}test.jvm.options", "")
    executions = [Execution(module, default_options.split(), "*")]
    pom = ElementTree.parse(PROJECT_ROOT / module / "pom.xml")
    for element in pom.iterfind(".//{*}plugin[{*}artifactId='maven-surefire-plugin']//{*}execution"):
        options = element.findtext(".//{*}argLine", "").replace("${test.jvm.options}", default_options)
        name = f"{module}-{element.findtext('{*}id')}"
        executions.append(Execution(name, options.split(), element.findtext(".//{*}includes", "*")))
    return executions


def split_into_batches(classes: list[TestClass], batch_seconds: float) -> list[list[TestClass]]:
    """Packs short classes together, so that they share a JVM's start-up and compiled code."""
    batches: list[list[TestClass]] = []
    for test_class in sorted(classes, key=lambda candidate: -sum_estimates([candidate])):
        batch = next((batch for batch in batches if sum_estimates([*batch, test_class]) <= batch_seconds), None)
        if batch is None:
            batches.append([test_class])
        else:
            batch.append(test_class)
    return batches


def sum_estimates(classes: list[TestClass]) -> float:
    return sum(estimate_seconds(test_class.qualified_name) for test_class in classes)


def create_test_jobs(module: str, classes: list[TestClass], batch_seconds: float) -> list[Job]:
    jobs = []
    for execution in list_executions(module):
        included_classes = [
            test_class
            for test_class in classes
            if fnmatchcase(test_class.qualified_name.replace(".", "/") + ".java", execution.include_pattern)
        ]
        for index, batch in enumerate(split_into_batches(included_classes, batch_seconds)):
            name = f"{execution.name}-{index}-{batch[0].simple_name}"
            jobs.append(create_batch_job(name + (f"+{len(batch) - 1}" if len(batch) > 1 else ""), execution, batch))
    return jobs


def create_batch_job(name: str, execution: Execution, batch: list[TestClass]) -> Job:
    module_directory = PROJECT_ROOT / batch[0].module
    class_path = [module_directory / "target/test-classes", module_directory / "target/classes"]
    class_path.append(Path((module_directory / CLASS_PATH_FILE).read_text()))
    command = [
        str(Path(os.environ["JAVA_HOME"], "bin", "java")),
        "-enableassertions",
        *execution.jvm_options,
        f"--class-path={os.pathsep.join(map(str, class_path))}",
        "org.junit.platform.console.ConsoleLauncher",
        "execute",
        "--disable-banner",
        "--disable-ansi-colors",
        "--details=testfeed",
        "--include-classname=.*",
        f"--reports-dir={get_job_directory(name)}",
        f"--config=jqwik.database={get_job_directory(name) / 'jqwik-database'}",
        "--config=jqwik.reporting.onlyfailures=true",
    ]
    for test_class in batch:
        command.append(f"--select-class={test_class.qualified_name}")
    if any(test_class.method_name for test_class in batch):
        # Unlike --select-method, this filter needs no parameter types.
        command += [f"--include-methodname={format_method_pattern(test_class)}" for test_class in batch]
    return Job(name, command, module_directory, sum_estimates(batch), [entry.qualified_name for entry in batch])


def format_method_pattern(test_class: TestClass) -> str:
    return re.escape(test_class.qualified_name) + "[#$]" + (test_class.method_name or ".*")
