import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Status } from "../../client/status";
import { formatDateTime, getText, type MessageKey } from "../text";
import { blockRepeatedTap } from "./repeated-tap";

export type Tone = "neutral" | "info" | "success" | "warning" | "danger";

/** A screen's heading. It takes the focus, so that a screen reader announces the new screen. */
export function Heading(properties: { children: string; lang?: string }) {
  const element = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    element.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
    // At a high zoom level, the header fills the viewport.
    if (element.current!.getBoundingClientRect().bottom > innerHeight * 0.8)
      element.current!.scrollIntoView();
    blockRepeatedTap();
  }, []);
  useLayoutEffect(() => {
    document.title = `${properties.children} – ${getText("service")}`;
  }, [properties.children]);
  return <h1 ref={element} tabIndex={-1} {...properties} />;
}

const ICON_PATHS: Partial<Record<Tone, string>> = {
  success: "m7 12.5 3.5 3.5L17 9",
  info: "M12 6.5V12l3.5 2",
};

/** The heading of a screen that reports an outcome. */
export function Outcome({
  tone,
  title,
  children,
}: {
  tone: Tone;
  title: MessageKey;
  children?: ComponentChildren;
}) {
  return (
    <div class={`outcome ${tone}`}>
      <svg viewBox="0 0 24 24" aria-hidden="true">
        <circle cx="12" cy="12" r="11" />
        <path d={ICON_PATHS[tone] ?? "M12 7v6m0 4v.01"} />
      </svg>
      <Heading key={title}>{getText(title)}</Heading>
      {children}
    </div>
  );
}

export function Notice({
  tone,
  title,
  children,
}: {
  tone: Tone;
  title?: MessageKey;
  children: ComponentChildren;
}) {
  return (
    <div class={`notice ${tone}`}>
      {title && <strong>{getText(title)}</strong>}
      <p>{children}</p>
    </div>
  );
}

export function CancellationNotice({
  cancellation,
  title,
}: {
  title?: MessageKey;
  cancellation: NonNullable<Status["cancellation"]>;
}) {
  return (
    <Notice tone="danger" title={title}>
      {getText("cancelled.text", { time: formatDateTime(cancellation.time_ms) })}{" "}
      <bdi dir="auto">{cancellation.reason}</bdi>
    </Notice>
  );
}

export function Steps({ names, currentIndex }: { names: MessageKey[]; currentIndex: number }) {
  return (
    <ol class="steps" aria-label={getText("steps")}>
      {names.map((name, index) => (
        <li
          key={name}
          class={index <= currentIndex ? "reached" : undefined}
          aria-current={index === currentIndex ? "step" : undefined}
        >
          {getText(name)}
        </li>
      ))}
    </ol>
  );
}

export function CodeValue({ label, value }: { label: MessageKey; value: string }) {
  return (
    <dl class="code-value">
      <dt>{getText(label)}</dt>
      <dd translate={false}>{value}</dd>
    </dl>
  );
}

export function CopyButton({
  label,
  text,
  onCopy,
}: {
  label: MessageKey;
  text: string;
  onCopy?(): void;
}) {
  const [result, setResult] = useState<MessageKey>();
  async function copyText(): Promise<void> {
    try {
      await navigator.clipboard.writeText(text);
      setResult("copy.done");
      onCopy?.();
    } catch {
      setResult("copy.failed");
    }
  }
  return (
    <button type="button" class="secondary" aria-live="polite" onClick={copyText}>
      {getText(result ?? label)}
    </button>
  );
}

export function ActionButton({
  label,
  isSecondary,
  onClick,
}: {
  label: MessageKey;
  isSecondary?: boolean;
  onClick(): void;
}) {
  return (
    <button type="button" class={isSecondary ? "secondary" : undefined} onClick={onClick}>
      {getText(label)}
    </button>
  );
}

export function Card({ title, children }: { title: MessageKey; children: ComponentChildren }) {
  return (
    <section class="card">
      <h2>{getText(title)}</h2>
      {children}
    </section>
  );
}

export function DownloadButton({
  label,
  fileName,
  content,
  onClick,
}: {
  label: MessageKey;
  fileName: string;
  content: string;
  onClick?(): void;
}) {
  return (
    <a
      class="button"
      download={fileName}
      onClick={onClick}
      href={`data:application/octet-stream,${encodeURIComponent(content)}`}
    >
      {getText(label)}
    </a>
  );
}
