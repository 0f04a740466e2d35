import { type FunctionComponent, h } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { addTexts, getText, type TextsByLanguage } from "../text";
import { ActionButton } from "./layout";
import { useTask } from "./use-task";

/** Returns a component that imports its part of the page when it is first shown. */
export function deferComponent<Part extends object, Name extends keyof Part>(
  importPart: () => Promise<Part>,
  name: Name,
): Part[Name] {
  let component: FunctionComponent | undefined;
  async function loadComponent(): Promise<void> {
    const part: Part & { TEXTS?: TextsByLanguage } = await importPart();
    addTexts(part.TEXTS);
    component = part[name] as FunctionComponent;
  }
  function DeferredComponent(properties: object) {
    const { problem, runTask } = useTask();
    const startLoading = () => void (component ?? runTask(loadComponent));
    useLayoutEffect(startLoading, []);
    if (component) return h(component, properties);
    return (
      <div role="status">
        <p>{getText(problem ? "error.part" : "loading")}</p>
        {problem && <ActionButton isSecondary label="retry" onClick={startLoading} />}
      </div>
    );
  }
  return DeferredComponent as Part[Name];
}
