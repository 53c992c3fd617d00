// A stub of the declarations of Unity that the package uses.
using System;

namespace UnityEditor
{
    public enum PlayModeStateChange { EnteredEditMode, ExitingEditMode, EnteredPlayMode, ExitingPlayMode }

    public sealed class InitializeOnLoadAttribute : Attribute { }

    public static class EditorApplication
    {
        public static event Action<PlayModeStateChange> playModeStateChanged;

        public static void LeavePlayMode() => playModeStateChanged(PlayModeStateChange.EnteredEditMode);
    }
}

namespace UnityEngine
{
    public static class Debug
    {
        public static void LogException(Exception error) => Console.WriteLine(error);
    }
}
